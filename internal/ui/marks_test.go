package ui

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestTheLegendHasEveryMarkOfNodesWithSeveralModels(t *testing.T) {
	var nodes []api.NodeStatus
	for _, v := range []plan.Version{"a1", "b1", "c2", "d2"} {
		nodes = append(nodes, api.NodeStatus{ID: "p01/l01/n1", State: health.Current, Version: v, Models: map[string]plan.Version{string(v[:1]): v}})
	}
	p := NewPalette(nodes, []plan.Version{"c2", "d2"}, nil)
	if legend, drawn := p.Legend(nodes), p.Picture(nodes, 12).Paths; len(legend) != 2 || len(drawn) != 2 {
		t.Errorf("the legend has %v, and the picture %v", legend, drawn)
	}
}
