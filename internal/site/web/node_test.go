package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

func TestAFormStartsOnlyTheBootThatItsPageShowed(t *testing.T) {
	waiting := api.NodeStatus{ID: "p01/l01/n1", State: health.Pending, Cause: health.CatchingUp}
	boot, orders := uint64(1<<63), 0
	p := &pages{
		Agent: Agent{
			Status: func() api.SiteStatus { return api.SiteStatus{Account: api.Account{Nodes: []api.NodeStatus{waiting}}} },
			Boot:   func(fleet.NodeID) uint64 { return boot },
		},
		api: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			orders++
			rpc.WriteJSON(w, http.StatusOK, api.Receipt{})
		}),
	}
	visit := func(form url.Values) *ui.Visit {
		r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(form.Encode()))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		r.SetPathValue("node", string(waiting.ID))
		return &ui.Visit{Request: r}
	}
	open := func() url.Values {
		page, err := p.node(visit(nil))
		if err != nil {
			t.Fatal(err)
		}
		shown := page.Data.(nodePage)
		return url.Values{"kind": {string(shown.Remedy.Kind)}, "boot": {fmt.Sprint(shown.Boot)}, "reason": {"the others are in repair"}}
	}

	old := open()
	boot++
	if _, err := p.resolve(visit(old)); rpc.StatusOf(err) != http.StatusConflict || orders != 0 {
		t.Fatalf("the form of an earlier boot gave %d orders, and %v", orders, err)
	}
	if _, err := p.resolve(visit(open())); err != nil || orders != 1 {
		t.Errorf("the form of this boot gave %d orders, and %v", orders, err)
	}
}
