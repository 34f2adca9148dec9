package registry

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/platform/yamlfile"
)

// mlflowStall is how long MLflow may send nothing. It fetches a whole file from its own store before it sends the first byte.
const mlflowStall = 5 * time.Minute

var (
	errTooLarge   = errors.New("the answer is too large")
	errNoSuchCall = errors.New("it has no such call; if MLflow runs with --static-prefix, add that prefix to its address")
)

// mlflowServer is the server that the variables of MLflow's own client name.
type mlflowServer struct {
	// url has no login, since it goes into messages and the version's record.
	url      *url.URL
	login    *url.Userinfo
	token    string
	client   *http.Client
	maxStall time.Duration
}

func mlflowFromEnvironment() (*mlflowServer, error) {
	u, err := url.Parse(strings.TrimSpace(cmp.Or(os.Getenv("MLFLOW_REGISTRY_URI"), os.Getenv("MLFLOW_TRACKING_URI"))))
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("set MLFLOW_TRACKING_URI, or MLFLOW_REGISTRY_URI if you use that, to the server's http:// or https:// address")
	}
	s := &mlflowServer{
		url: &url.URL{Scheme: u.Scheme, Host: u.Host, Path: u.Path}, login: u.User,
		token: strings.TrimSpace(os.Getenv("MLFLOW_TRACKING_TOKEN")), maxStall: mlflowStall,
	}
	if user, password := os.Getenv("MLFLOW_TRACKING_USERNAME"), os.Getenv("MLFLOW_TRACKING_PASSWORD"); user != "" && password != "" {
		s.login = url.UserPassword(user, password)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, err = mlflowTLS()
	s.client = &http.Client{Transport: transport}
	return s, err
}

func mlflowTLS() (*tls.Config, error) {
	config := &tls.Config{}
	if path := os.Getenv("MLFLOW_TRACKING_SERVER_CERT_PATH"); path != "" {
		text, err := os.ReadFile(path)
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("MLFLOW_TRACKING_SERVER_CERT_PATH: %w", cmp.Or(err, errors.New("the file has no certificate in PEM")))
		}
	} else {
		config.InsecureSkipVerify, _ = strconv.ParseBool(os.Getenv("MLFLOW_TRACKING_INSECURE_TLS"))
	}
	if path := os.Getenv("MLFLOW_TRACKING_CLIENT_CERT_PATH"); path != "" {
		pair, err := tls.LoadX509KeyPair(path, path)
		if err != nil {
			return nil, fmt.Errorf("MLFLOW_TRACKING_CLIENT_CERT_PATH: %w", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

func (s *mlflowServer) read(ctx context.Context, path string, query url.Values) ([]byte, error) {
	var text bytes.Buffer
	_, err := s.copy(ctx, &text, yamlfile.MaxSize, path, query)
	return text.Bytes(), err
}

// copy writes the answer to a call, which may have most bytes.
func (s *mlflowServer) copy(ctx context.Context, to io.Writer, most int64, path string, query url.Values) (int64, error) {
	ctx, moved, stop := untilStalled(ctx, s.maxStall)
	defer stop()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url.JoinPath(path).String()+"?"+query.Encode(), nil)
	if err != nil {
		return 0, err
	}
	if password, ok := s.login.Password(); ok {
		req.SetBasicAuth(s.login.Username(), password)
	} else if s.token != "" {
		req.Header.Set("Authorization", "Bearer "+s.token)
	}
	// Another workspace may have another model under the same name.
	if workspace := os.Getenv("MLFLOW_WORKSPACE"); workspace != "" {
		req.Header.Set("X-Mlflow-Workspace", workspace)
	}
	resp, err := s.client.Do(req)
	if err != nil {
		return 0, cmp.Or(context.Cause(ctx), err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return 0, s.refusal(resp)
	}
	if resp.ContentLength > most {
		return 0, errTooLarge
	}
	size, err := io.Copy(io.MultiWriter(to, onWrite(moved)), io.LimitReader(resp.Body, most+1))
	if size > most {
		err = errTooLarge
	}
	return size, cmp.Or(context.Cause(ctx), err)
}

func (s *mlflowServer) refusal(resp *http.Response) error {
	var said struct{ Message string }
	_ = json.NewDecoder(io.LimitReader(resp.Body, 1<<16)).Decode(&said) // a proxy's page has none
	if resp.StatusCode == http.StatusNotFound && said.Message == "" {
		return fmt.Errorf("%s answers %.80s: %w", s.url, resp.Status, errNoSuchCall)
	}
	if resp.StatusCode == http.StatusUnauthorized {
		said.Message = "check MLFLOW_TRACKING_TOKEN, or MLFLOW_TRACKING_USERNAME and MLFLOW_TRACKING_PASSWORD"
	}
	return fmt.Errorf("%s answers %.80s: %.500s", s.url, resp.Status, cmp.Or(said.Message, "no reason given"))
}

type onWrite func()

func (call onWrite) Write(p []byte) (int, error) {
	call()
	return len(p), nil
}
