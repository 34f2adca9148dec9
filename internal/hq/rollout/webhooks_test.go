package rollout

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

func TestWebhooksAreCheckedAndNeverQuoted(t *testing.T) {
	secret, good := api.SecretPrefix+strings.Repeat("A", 32), "https://dana:hidden@chat.invalid/hidden"
	state := New("test", plan.Digest{})
	do := func(c Command, want error) {
		t.Helper()
		change, result, err := state.Decide(Request{Command: c})
		if !errors.Is(err, want) || strings.Contains(fmt.Sprint(result, err), "hidden") {
			t.Fatalf("%.100v gave %v and %v, want %v", c, result, err, want)
		}
		if change != nil {
			state, _ = state.Apply(change)
		}
	}
	for _, url := range []string{"", "hidden", "https:///hidden", "ftp://chat.invalid/hidden", "http://chat.invalid/hidden", good + "\n", good + strings.Repeat("x", 2000)} {
		do(AddWebhook{Name: "chat", URL: url, Secret: secret}, ErrBadInput)
	}
	for _, secret := range []string{"", "hidden", "whsec_AAAA", secret[len(api.SecretPrefix):]} {
		do(AddWebhook{Name: "chat", URL: good, Secret: secret}, ErrBadInput)
	}
	do(RemoveWebhook{Name: "chat"}, ErrBadInput)
	do(AddWebhook{Name: "chat", URL: good, Secret: secret}, nil)
	do(AddWebhook{Name: "chat", URL: good, Secret: secret}, ErrRefused)
	do(RemoveWebhook{Name: "chat"}, nil)
	if gone := state.Webhooks["chat"]; gone.URL != "" || gone.Key != nil {
		t.Errorf("a removed webhook keeps %+v", gone)
	}
	for i := range trust.MaxWebhooks {
		do(AddWebhook{Name: fmt.Sprint("chat", i), URL: good, Secret: secret}, nil)
	}
	do(AddWebhook{Name: "chat", URL: good, Secret: secret}, ErrRefused)
}
