package doctor

import (
	"context"
	"net/http"
	"testing"

	"kestrel/internal/pki"
	"kestrel/internal/pki/pkitest"
	"kestrel/internal/rpc"
)

func TestTheDoctorObjectsToAListThatDoesNotReachEveryAgent(t *testing.T) {
	one, both := []string{"p01/site/1"}, []string{"p01/site/1", "p01/site/2"}
	for name, c := range map[string]struct {
		plant          []string
		listed         []int
		machine, fails bool
	}{
		"both of two":                      {both, []int{1, 2}, true, false},
		"the only one":                     {one, []int{1}, true, false},
		"one of two":                       {both, []int{1}, true, true},
		"one twice, in an operator's file": {both, []int{1, 1}, false, true},
	} {
		g := group{role: pki.Site, ordered: c.machine, tls: pkitest.Client(t).Transport.(*http.Transport).TLSClientConfig}
		for _, number := range c.listed {
			names := rpc.Handle(func(context.Context, pki.Name, struct{}) ([]string, error) { return c.plant, nil })
			g.addrs = append(g.addrs, pkitest.Serve(t, pki.AgentName("p01", number), names))
		}
		var r Report
		if r.reach(t.Context(), g); r.Failed() != c.fails {
			t.Errorf("%s: the report is %v", name, r)
		}
	}
}
