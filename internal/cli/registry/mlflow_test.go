package registry

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestFaultsOfMLflowAreNamed(t *testing.T) {
	for name, c := range map[string]struct {
		token, data, want string
		file              http.HandlerFunc
	}{
		"a wrong token":  {token: "other", want: "check MLFLOW_TRACKING_TOKEN"},
		"a path outside": {token: "secret", data: "../model.onnx", want: "no file within the model"},
		"a huge file": {token: "secret", data: "model.onnx", want: "larger than the limit", file: func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", fmt.Sprint(1<<50))
		}},
		"a file cut short": {token: "secret", data: "model.onnx", want: "unexpected EOF", file: func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "100")
		}},
		"silence": {token: "secret", data: "model.onnx", want: "no byte has come", file: func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.Header.Get("Authorization") != "Bearer secret":
					w.WriteHeader(http.StatusUnauthorized)
				case r.URL.Path == "/ml/api/2.0/mlflow/model-versions/get":
					fmt.Fprint(w, `{"model_version": {"version": "1"}}`)
				case r.FormValue("path") == "MLmodel":
					fmt.Fprintf(w, "flavors: {onnx: {data: %q}}", c.data)
				default:
					c.file(w, r)
				}
			}))
			defer server.Close()
			trusted := filepath.Join(t.TempDir(), "ca.pem")
			if err := os.WriteFile(trusted, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
				t.Fatal(err)
			}
			t.Setenv("MLFLOW_REGISTRY_URI", server.URL+"/ml/")
			t.Setenv("MLFLOW_TRACKING_SERVER_CERT_PATH", trusted)
			t.Setenv("MLFLOW_TRACKING_TOKEN", c.token)
			m, err := ParseMLflow("cracks/1", []byte("{}"))
			if err != nil {
				t.Fatal(err)
			}
			if name == "silence" {
				m.server.maxStall = 100 * time.Millisecond
			}
			if _, err := m.Pull(t.Context(), t.TempDir()); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("want %q, got %v", c.want, err)
			}
		})
	}
}
