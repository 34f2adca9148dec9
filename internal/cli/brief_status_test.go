package cli

import (
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/ui/words"
)

func TestABriefStatusLooksLikeTheWholeOne(t *testing.T) {
	totals := func(nodes []api.NodeStatus) api.Totals {
		c := words.TakeCensus(nodes)
		delete(c.Versions, "")
		return api.Totals{Nodes: c.Nodes, Current: c.States[health.Current], Pending: c.States[health.Pending], Unknown: c.States[health.Unknown], Serving: c.Versions}
	}
	for _, plants := range []int{3, 240} {
		s := troubledFleet(plants)
		_, byPlant := words.GroupNodes(s.Nodes, plantOf)
		for i, plant := range s.Plants {
			s.Plants[i].Totals = totals(byPlant[string(plant.ID)])
		}
		s.Totals = totals(s.Nodes)
		var whole, brief page
		statusViewer{scope: fleet.Everything}.draw(&whole, s)
		s.Nodes = slices.DeleteFunc(s.Nodes, func(n api.NodeStatus) bool { return n.State == health.Current })
		statusViewer{scope: fleet.Everything}.draw(&brief, s)
		if got, want := pageText(brief), pageText(whole); got != want {
			t.Errorf("got\n%s\nwant\n%s", got, want)
		}
	}
}
