package site

import (
	"testing"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/platform/knownissue"
)

func TestAnAgentKnowsOfAnotherThatItsFileLacksWhileThatCalls(t *testing.T) {
	const now = time.Hour
	var u unlisted
	second := pki.AgentName("p01", 2)
	if u.hear(now, second, []string{"a:7410", "b:7410"}); u.calls(now) {
		t.Error("a listed agent counts as unlisted")
	}
	if u.hear(now, second, []string{"a:7410"}); !u.calls(now) || u.calls(now+unlistedFor) {
		t.Errorf("it knows of the unlisted agent at its call: %v, and once it has gone: %v", u.calls(now), u.calls(now+unlistedFor))
	}
}

func TestAnAgentRemembersAnUnlistedOneThatHasBeenSwitchedOff(t *testing.T) {
	var u unlisted
	u.hear(time.Hour, pki.AgentName("p01", 2), []string{"a:7410"})
	knownissue.Expect(t, u.calls(2*time.Hour), "an hour later it passes for one that has copied")
}
