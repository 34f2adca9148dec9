package tracker

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
)

// lately puts what a node last said into a sentence, with its silence since if that is notable.
func lately(n *account.Node, said string) string {
	if n.Age >= api.NotableSilence {
		return fmt.Sprintf("%s was last heard %s ago, and %s", n.ID, roughly(n.Age), said)
	}
	return fmt.Sprintf("%s %s", n.ID, said)
}

func silence(id string, age time.Duration) string {
	return fmt.Sprintf("no report from %s for %s", id, roughly(age))
}

// silenceOrAbsence gives no time for what has never enrolled.
func silenceOrAbsence(id string, age time.Duration, notBuilt bool) string {
	if notBuilt {
		return fmt.Sprintf("no report from %s, which has not enrolled yet", id)
	}
	return silence(id, age)
}

func roughly(d time.Duration) string { return account.Roughly(d) }

func seconds(d time.Duration) float64 { return account.Seconds(d) }

func agentName(plant fleet.PlantID, number int) string {
	return fmt.Sprintf("%s/site/%d", plant, number)
}

// agentNumber returns the number in a site agent's name, and false for any other name.
func agentNumber(name string) (int, bool) {
	_, digits, _ := strings.Cut(name, "/site/")
	number, err := strconv.Atoi(digits)
	return number, err == nil
}

func noGoodVersionReason(s *rollout.State, track fleet.TrackID) string {
	return account.Under(track.Model, "it has no good version left: "+s.Remedy(track))
}

func criteriaOf(r *rollout.Rollout) api.Criteria {
	c := r.Spec.Gate
	view := api.Criteria{
		MinSoak: c.MinSoak.Seconds(), MinLabelledDefects: c.MinLabelledDefects, Confidence: c.Confidence, MaxRecallDrop: c.MaxRecallDrop,
		MinRecall: c.MinRecall, MaxFalseRejectRate: c.MaxFalseRejectRate, MaxLateFraction: c.MaxLateFraction, RelaxWhenScarce: c.RelaxWhenScarce, Rules: gate.Rules(c),
	}
	if rise := c.FalseRejectRise(); rise < 1 && c.MaxRecallDrop != nil {
		view.MaxFalseRejectRise = &rise
	}
	for i, rule := range view.Rules {
		view.Rules[i].Then = r.Consequence(rule.Then)
	}
	return view
}
