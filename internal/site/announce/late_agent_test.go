package announce

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestAnAgentThatIsLateMakesNoAnnouncementWithoutAnIDLookNew(t *testing.T) {
	line := fleet.Line{ID: "p01/l01", Models: []fleet.ModelName{"wrong", "right"}}
	passOn := func(heard time.Duration) poll.Announcement {
		var l Lists
		l.SetPlan(&plan.Plan{Lines: []plan.Line{{Line: line}}})
		noted, err := l.Note(heard, api.Prepare{Line: line.ID, Models: line.Models[:1]})
		if err != nil {
			t.Fatal(err)
		}
		return l.Request(3*time.Second, noted, fleet.Node{}).Announcements[0]
	}
	prompt, late := passOn(0), passOn(3*time.Second)
	if late.Key != prompt.Key && late.Age < prompt.Age {
		t.Errorf("a node gets one message as %+v and as %+v, which comes after any correction", prompt, late)
	}
}

func TestACallWithoutAnIDIsNoCopyOfAnotherAgentsCall(t *testing.T) {
	passOn := func(agent string, note func(*Lists, time.Duration, api.Prepare) (api.Prepare, error)) poll.Announcement {
		s := newSender(t)
		s.Agent = agent
		noted, err := note(&s.Lists, 0, api.Prepare{Line: line, Models: []fleet.ModelName{"a"}})
		if err != nil {
			t.Fatal(err)
		}
		return s.Request(0, noted, fleet.Node{}).Announcements[0]
	}
	if one, other := passOn("1", (*Lists).NoteCall), passOn("2", (*Lists).NoteCall); one.Key == other.Key {
		t.Errorf("two calls go out as %+v and %+v", one, other)
	}
	if one, other := passOn("1", (*Lists).Note), passOn("2", (*Lists).Note); one.Copies["1"] == "" || other.Copies["2"] == "" || one.Ref() == other.Ref() {
		t.Errorf("the broker's message goes out as %+v and %+v", one, other)
	}
}
