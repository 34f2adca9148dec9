package web

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
	"kestrel/internal/rpc"
	"kestrel/internal/site/references"
	"kestrel/internal/ui"
	"kestrel/oip"
)

func TestAFormRemovesNoReferenceWhoseTruthHasChangedSinceItsPage(t *testing.T) {
	lib, err := references.Open(references.Options{NodeAddrs: func() map[fleet.NodeID]string { return nil },
		Dir: t.TempDir(), Room: func(*plan.Plan) int64 { return 1 << 40 },
		Authorize: func(*http.Request, ...plan.Role) (string, error) { return "ann", nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { lib.Run(t.Context()) }) // the context has ended by then, so this only closes the library
	lib.SetPlan(&plan.Plan{Plant: "p01", Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01"}}}})
	mux := http.NewServeMux()
	lib.Mount(mux)
	p := &pages{Agent{References: lib}, mux}
	listed := func() []reference.Listed {
		listing, err := lib.List(t.Context(), references.Query{Line: "l01"})
		if err != nil {
			t.Fatal(err)
		}
		return listing.References
	}
	_, err = lib.Add(t.Context(), references.Import{Line: "l01", Defective: true}, func(yield func(reference.Upload, error) bool) {
		yield(reference.Upload{ID: "x", Frame: reference.Frame{oip.Bytes([]byte("D x"))}}, nil)
	})
	if err != nil {
		t.Fatal(err)
	}
	key := listed()[0].Key
	remove := func(shown string) error {
		r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(url.Values{"truth": {shown}}.Encode()))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		r.SetPathValue("line", "l01")
		r.SetPathValue("key", string(key))
		_, err := p.removeReference(&ui.Visit{Request: r})
		return err
	}
	if err := remove("good"); rpc.StatusOf(err) != http.StatusConflict || len(listed()) != 1 {
		t.Fatalf("a form that showed it as good gave %v", err)
	}
	for range 2 {
		if err := remove("defective"); err != nil || len(listed()) != 0 {
			t.Errorf("a form that showed it as it is gave %v", err)
		}
	}
}
