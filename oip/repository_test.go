package oip_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"kestrel/oip"
	pb "kestrel/oip/internal/inferencepb"
)

// products is a node whose line has the names top, which is loaded, and shaft.
type products struct {
	detector
	loaded, refused []string
}

func (*products) Names() []string { return []string{"top", "shaft"} }

func (p *products) Model(name string) (oip.Inspector, bool) {
	return product{p, name}, slices.Contains(p.Names(), name)
}

func (p *products) Load(_ context.Context, name string) error {
	p.loaded = append(p.loaded, name)
	return nil
}

type product struct {
	*products
	name string
}

func (p product) Serving() (string, bool) { return p.name + "-1", slices.Contains(p.loaded, p.name) }
func (p product) Refused(int)             { p.refused = append(p.refused, p.name) }

func (p product) Inspect(_ context.Context, part oip.Part) (oip.Verdict, error) {
	version, loaded := p.Serving()
	if !loaded {
		return oip.Verdict{}, errors.New("not loaded")
	}
	return oip.Verdict{Part: part.ID, Version: version}, nil
}

func TestARequestReachesOnlyTheModelThatItNames(t *testing.T) {
	node, part := &products{loaded: []string{"top"}}, request("BYTES", "[1]", `"data":["x"]`)
	for _, c := range []struct {
		path, body string
		status     int
		says       string
	}{
		{"models/top/infer", part, 200, `"model_name":"top","model_version":"top-1"`},
		{"models/inspect/infer", part, 404, "this line has top, shaft"},
		{"models/shaft/infer", part, 503, "not loaded"},
		{"models/shaft/versions/shaft-1/infer", part, 503, "cannot judge"},
		{"repository/models/axle/load", "", 404, `"cause":"model"`},
		{"repository/models/shaft/load", `{"parameters": {"config": "{}"}}`, 400, "no parameters"},
		{"repository/models/shaft/load", "{}", 200, ""},
		{"models/shaft/infer", part, 200, `"model_name":"shaft","model_version":"shaft-1"`},
	} {
		w := httptest.NewRecorder()
		oip.Port(node).ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v2/"+c.path, strings.NewReader(c.body)))
		if w.Code != c.status || !strings.Contains(w.Body.String(), c.says) {
			t.Errorf("%s: %d %s, want %d with %s", c.path, w.Code, w.Body, c.status, c.says)
		}
	}
	// The node starts a load when it hears of a part, also of one that the port has turned away itself.
	if !slices.Equal(node.refused, []string{"shaft"}) {
		t.Errorf("the node has heard of refusals under %v", node.refused)
	}
}

func TestAGRPCCallReachesOnlyTheModelThatItNames(t *testing.T) {
	for name, want := range map[string]string{"top": "0 ", "shaft": "14 ", "inspect": "5 "} {
		answer, status := grpcInfer(t, &products{loaded: []string{"top"}}, framed(0, inference(func(call *pb.Inference) { call.ModelName = name })))
		if !strings.HasPrefix(status, want) || want == "0 " && (answer.ModelName != name || answer.ModelVersion != name+"-1") {
			t.Errorf("%s: %s, %v", name, status, answer)
		}
	}
}
