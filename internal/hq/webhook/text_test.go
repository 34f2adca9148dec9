package webhook

import (
	"strings"
	"testing"

	"kestrel/internal/fleet"
)

func TestTextLinksToThePageAndKeepsAPersonsWordsAsText(t *testing.T) {
	const pages = "https://hq1:7400"
	for _, c := range []struct {
		event Event
		want  string
	}{
		{
			Event{Type: RolledBack, Data: Data{Summary: "rolled back v42", Version: "v42", By: "dana", Reason: "<!channel> `@all`\n[a & b](x)"}},
			"kestrel: rolled back v42, by `dana`: `&lt;!channel&gt; '@all' [a &amp; b](x)`\n" + pages + "/rollbacks/v42",
		},
		{
			Event{Type: Paused, Data: Data{Summary: "v42 is paused", Version: "v42", Reason: strings.Repeat("é", 2*maxQuote)}},
			"kestrel: v42 is paused: `" + strings.Repeat("é", maxQuote) + "`\n" + pages + "/rollouts/v42",
		},
		{Event{Type: PlantSilent, Data: Data{Summary: "silent", Plants: []fleet.PlantID{"p01"}}}, "kestrel: silent\n" + pages + "/plants/p01"},
		{Event{Type: PlantSilent, Data: Data{Summary: "silent", Plants: []fleet.PlantID{"p01", "p02"}}}, "kestrel: silent\n" + pages + "/"},
	} {
		if got := c.event.WithText(pages).Text; got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
