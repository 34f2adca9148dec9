package announce

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/rpc"
)

const line = "p01/l01"

type sender struct {
	*testing.T
	Lists
	now time.Duration
}

func newSender(t *testing.T) *sender {
	s := &sender{T: t}
	s.SetPlan(&plan.Plan{Lines: []plan.Line{{Line: fleet.Line{ID: line, Models: []fleet.ModelName{"a", "b", "c"}, Nodes: []fleet.Node{{ID: "n1"}}}}}})
	return s
}

// send announces a second after the last, and wants the node to get these names and ages.
func (s *sender) send(id string, model fleet.ModelName, want string) api.Prepare {
	s.Helper()
	s.now += time.Second
	p, err := s.Note(s.now, api.Prepare{Line: line, ID: id, Models: []fleet.ModelName{model}})
	got := ""
	for _, a := range s.Request(s.now, p, fleet.Node{}).Announcements {
		got += fmt.Sprint(a.Models, a.Age, " ")
	}
	if err != nil || want != "" && got != want+" " {
		s.Fatalf("the node gets %q, want %q (%v)", got, want, err)
	}
	return p
}

func TestARepeatKeepsItsPlaceForTenMinutes(t *testing.T) {
	s := newSender(t)
	s.Answered(s.send("1", "a", "[a] 0s"))
	s.send("2", "b", "[a] 1s [b] 0s")
	s.send("1", "A", "[a] 2s [b] 1s")
	s.send("1", "c", "[a] 3s [b] 2s [c] 0s")
	s.now += poll.AnnouncedFor - 3*time.Second
	s.send("1", "a", "[c] 9m58s [a] 0s")
}

func TestWithoutAnIDTheSameNamesAreARepeatUntilTheyAreAnswered(t *testing.T) {
	s := newSender(t)
	s.send("", "a", "[a] 0s")
	s.send("", "b", "[a] 1s [b] 0s")
	s.Answered(s.send("", "a", "[a] 2s [b] 1s"))
	s.send("", "a", "[b] 2s [a] 0s")
}

func TestALinesListHasNoOtherLinesAnnouncements(t *testing.T) {
	lists, names := &Lists{}, []fleet.ModelName{"top"}
	lists.SetPlan(&plan.Plan{Lines: []plan.Line{{Line: fleet.Line{ID: line, Models: names}}, {Line: fleet.Line{ID: "p01/other", Models: names}}}})
	for _, id := range []fleet.LineID{line, "p01/other"} {
		p, err := lists.Note(time.Hour, api.Prepare{Line: id, Models: names, ID: string(id)})
		if got := lists.Request(time.Hour, p, fleet.Node{}).Announcements; err != nil || len(got) != 1 {
			t.Errorf("%s gets %v, %v", id, got, err)
		}
	}
}

func TestARefusedAnnouncementDisplacesNothing(t *testing.T) {
	s := newSender(t)
	for _, models := range [][]fleet.ModelName{nil, {"b", "typo"}, {"a", "b", "c"}} {
		if _, err := s.Note(s.now, api.Prepare{Line: line, Models: models}); !rpc.IsRefusal(err) {
			t.Errorf("%q gets %v", models, err)
		}
	}
	s.send("1", "a", "[a] 0s")
}

func TestAnAnnouncementThatHasLeftTheListIsNotPassedOnAsNew(t *testing.T) {
	s := newSender(t)
	first := s.send("first", "a", "")
	for i := range poll.MaxAnnouncements {
		s.send(fmt.Sprint(i), "b", "")
	}
	if _, err := s.Nodes(s.now, first); rpc.StatusOf(err) != http.StatusConflict {
		t.Errorf("got %v", err)
	}
	if r := s.Request(s.now, first, fleet.Node{}); len(r.Announcements)+len(r.Models) > 0 {
		t.Errorf("the node gets %+v", r)
	}
}

func TestANodeOfRelease5GetsNoCallThatWouldUndoALaterAnnouncement(t *testing.T) {
	s := newSender(t)
	sent := []api.Prepare{s.send("1", "a", ""), s.send("2", "b", ""), s.send("3", "c", "")}
	for i, want := range []string{"[] [a]", "[b c] []", "[c] []"} {
		if r := s.Request(s.now, sent[i], fleet.Node{}); fmt.Sprint(r.Models, r.Check) != want {
			t.Errorf("asked after announcement %d, it is to prepare %q and check %q", i+1, r.Models, r.Check)
		}
	}
}
