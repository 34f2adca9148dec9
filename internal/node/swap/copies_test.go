package swap

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

func TestBothAgentsCopiesOfAMessageWithoutAnIDCountOnce(t *testing.T) {
	const a, b = fleet.ModelName("m001"), fleet.ModelName("m002")
	type call struct {
		after time.Duration
		// agent is "mate" for a line mate that passes on what it has had from agent 2.
		agent string
		model fleet.ModelName
		// copy numbers the message at its agent.
		copy string
	}
	const s = time.Second
	for name, c := range map[string]struct {
		calls []call
		want  fleet.ModelName
	}{
		"an agent is late with the wrong one": {[]call{{0, "1", a, "1"}, {s, "1", b, "2"}, {3 * s, "2", a, "1"}}, b},
		"it repeats its call":                 {[]call{{0, "1", a, "1"}, {s, "1", b, "2"}, {3 * s, "2", a, "1"}, {s, "2", a, "1"}}, b},
		"a line mate has its copy first":      {[]call{{0, "1", a, "1"}, {s, "1", b, "2"}, {3 * s, "mate", a, "1"}, {s, "2", a, "1"}}, b},
		"the sender returns to the first":     {[]call{{0, "1", a, "1"}, {s, "1", b, "2"}, {s, "1", a, "3"}, {s, "2", a, "1"}, {0, "2", b, "2"}}, a},
		"only the other agent hears that":     {[]call{{0, "1", a, "1"}, {0, "2", a, "1"}, {s, "1", b, "2"}, {s, "2", a, "2"}}, a},
		"an agent has missed the first":       {[]call{{0, "1", a, "1"}, {s, "1", b, "2"}, {0, "2", b, "1"}, {s, "2", a, "2"}}, a},
		"an agent took two for a repeat":      {[]call{{0, "1", a, "1"}, {s, "1", a, "2"}, {0, "2", a, "1"}, {s, "2", b, "2"}, {s, "2", a, "3"}}, a},
		"the agents are down in turn":         {[]call{{0, "1", a, "1"}, {s, "1", b, "2"}, {time.Minute, "2", a, "1"}}, a},
	} {
		line := servingNames(t, 3, 2)
		line.wait(2 * time.Minute)
		for _, call := range c.calls {
			line.wait(call.after)
			models, agent := []fleet.ModelName{"m000", call.model}, call.agent
			if agent == "mate" {
				agent = "2"
			}
			heard := poll.Announcement{Key: poll.AnnouncementKey("", models), Models: models, Copies: map[string]string{agent: agent + "/" + call.copy}}
			if call.agent == "mate" {
				line.node.hearUsage(poll.Usage{Announcements: []poll.Announcement{heard}})
			} else {
				line.node.Announce(line.now, []poll.Announcement{heard}, heard.Ref())
			}
		}
		if line.wait(10 * s); !line.node.hasSlot(c.want) {
			t.Errorf("if %s, %s has no slot", name, c.want)
		}
	}
}
