package cache

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
)

// An agent takes over a download only when the other reports trouble, so without the report a plant could wait for ever.
func TestASourceThatAlwaysFailsAlikeIsReported(t *testing.T) {
	source := httptest.NewTLSServer(http.NotFoundHandler())
	defer source.Close()
	s, err := modelstore.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*sourceGrace)
	defer cancel()
	var trouble health.Cause
	c := Cache{
		Store: s, Changed: func() {},
		Sources: func() []modelstore.Source {
			return []modelstore.Source{{Addr: source.Listener.Addr().String(), Client: source.Client()}}
		},
		Progress: func(f health.Fetch) {
			if f.Trouble != "" {
				trouble = f.Trouble
				cancel()
			}
		},
	}
	c.Want(plan.Item{Version: "v1", Model: plan.Model{Size: 1}}, nil)
	began := time.Now()
	c.Run(ctx)
	if took := time.Since(began); trouble != health.SourceFailing || took < sourceGrace {
		t.Errorf("after %v the trouble is %q", took, trouble)
	}
}
