package relay

import (
	"fmt"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// withNames returns an agent whose line lists a and b, with two versions each, and whose node is asked for b.
func withNames() *Agent {
	line := plan.Line{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}}, Models: []fleet.ModelName{"a", "b"}}}
	p := &plan.Plan{Epoch: 3, Models: map[plan.Version]plan.Model{}}
	for _, name := range line.Models {
		t := plan.Track{Model: name, Good: []plan.Release{{Version: plan.Version(name + "2"), Since: 2}, {Version: plan.Version(name + "1"), Since: 1}}}
		for _, r := range t.Good {
			p.Models[r.Version] = plan.Model{Name: name, Digest: plan.Digest{r.Version[0], r.Version[1]}}
		}
		line.SetTrack(t)
	}
	p.Lines = []plan.Line{line}
	a := New(0, 1, 2, 1, Memory{})
	a.Take(0, p, &plan.Signed{})
	report := health.Node{ID: "p01/l01/n1", Boot: 1, Default: health.Track{State: health.Current}}
	report.SetTrack(health.Track{Model: "b", State: health.Pending, Cause: health.Downloading, About: "b2", Failing: "part-4711"})
	report.SetTrack(health.Track{Model: "part-4711", State: health.Pending})
	a.Hear(0, poll.Poll{Statement: poll.Statement{Report: report}})
	return a
}

// fetchAll returns the downloads in their order, each with the names that the agent lacked before it.
func fetchAll(a *Agent) (order string) {
	held := map[plan.Digest]bool{}
	for {
		fetch, _ := a.TakeStock(func(d plan.Digest) bool { return held[d] })
		if fetch.Version == "" {
			return order + fmt.Sprint(a.Lacks())
		}
		order += fmt.Sprint(a.Lacks(), fetch.Version)
		held[fetch.Model.Digest] = true
	}
}

func TestNamesInUseCrossTheLinkFirst(t *testing.T) {
	if got := fetchAll(withNames()); got != "[a b]b2[a]b1[a]a2[]a1[]" {
		t.Errorf("the agent fetches %s", got)
	}
}

func TestAnAgentThatIsShortOfRoomFetchesNoParkedName(t *testing.T) {
	a := withNames()
	a.SetDiskLow(true)
	if got := fetchAll(a); got != "[a b]b2[a]b1[a]" {
		t.Errorf("the agent fetches %s", got)
	}
}

func TestNoModelNameLeavesThePlantThatItsPlansLack(t *testing.T) {
	report := withNames().Begin(0, nil, nil).Report
	if text := fmt.Sprintf("%+v", report); strings.Contains(text, "4711") || !strings.Contains(text, "About:b2") {
		t.Errorf("the report is %s", text)
	}
}

func TestAVersionThatHQHasLostHoldsUpNoOtherName(t *testing.T) {
	a := withNames()
	tried := map[plan.Version]bool{}
	for range 50 {
		fetch, _ := a.TakeStock(func(plan.Digest) bool { return false })
		tried[fetch.Version] = true
		a.TakeStock(func(plan.Digest) bool { return false })
		a.Fetching(health.Fetch{Version: fetch.Version, Trouble: health.SourceFailing})
		a.Confirmed(0, a.Begin(0, nil, nil), health.Confirmation{Tenure: 1, Epoch: 3})
	}
	if len(tried) != 4 {
		t.Errorf("the agent has tried %v", tried)
	}
}

func TestANodeThatServesANameWhichHasLeftItsLineConfirmsNoRollback(t *testing.T) {
	a, report := withNames(), health.Node{Withdrawn: []plan.Version{"a1"}}
	report.SetTrack(health.Track{Model: "a", Serving: "a1"})
	if got := a.clean(fleet.Line{}, report, 0); got.Withdrawn == nil || len(got.Withdrawn) > 0 {
		t.Errorf("HQ is told %+v", got)
	}
}
