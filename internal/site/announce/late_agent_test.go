package announce

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/knownissue"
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
	knownissue.Expect(t, late.Key == prompt.Key || late.Age >= prompt.Age, "a node gets one message as %+v and as %+v, which comes after any correction", prompt, late)
}
