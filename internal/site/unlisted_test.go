package site

import (
	"testing"
	"time"

	"kestrel/internal/pki"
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
