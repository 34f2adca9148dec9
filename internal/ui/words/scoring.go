package words

import (
	"fmt"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/health"
)

var scoringOutcomes = map[health.ReferenceOutcome]string{
	health.ReferencesScoring: "no node starts to serve the new version before the rest is scored",
	health.ReferencesTooFew:  "they decide nothing, so live labels must",
	health.ReferencesPassed:  "the new version has passed",
	health.ReferencesDoubt:   "they leave the new version in doubt",
	health.ReferencesLoss:    "the new version is proven worse",
}

// Scoring says how a line's references stand with its candidate, for the plant's own people.
func Scoring(s api.Scoring) string {
	c := s.Counts
	text := fmt.Sprintf("%d of %d scored", max(0, s.Size-c.Left), s.Size)
	if c.Scored() == 0 && c.Left == 0 && c.Unreadable == 0 {
		text = fmt.Sprintf("%d in the set", s.Size)
	}
	if s.Promoted != "" {
		text = fmt.Sprintf("%s, which became good without this line: %s", s.Promoted, text)
	}
	if c.Scored() > 0 {
		var lost, gained int64
		for _, g := range []health.ReferenceGroup{c.Imported, c.Earlier, c.Baseline} {
			lost, gained = lost+g.Defective.OnlyBaseline, gained+g.Defective.OnlyCandidate
		}
		text += fmt.Sprintf("; of the defects, only the old version catches %d and only the new one %d", lost, gained)
	}
	if c.Failed > 0 {
		text += fmt.Sprintf("; the new version cannot score %d", c.Failed)
	}
	if c.Unreadable > 0 {
		text += fmt.Sprintf("; %d are lost or the old version cannot score them, so they count for nothing", c.Unreadable)
	}
	if len(s.Crashing) > 0 {
		text += fmt.Sprintf("; %s crashed a model", strings.Trim(fmt.Sprintf("%q", s.Crashing), "[]"))
	}
	switch s.Waits {
	case "":
		return text + "; " + scoringOutcomes[s.Outcome]
	case health.ReferencesCrash:
		return text + "; the scoring goes on once those are removed, or in the next rollout"
	default:
		return text + "; the line " + s.Waits.Words()
	}
}
