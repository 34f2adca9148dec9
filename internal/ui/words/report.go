package words

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Minutes writes a time that is known to a minute.
func Minutes(n int64) string {
	switch hours := n / 60; {
	case n == 0:
		return "–"
	case hours == 0:
		return fmt.Sprintf("%d min", n)
	case hours < 48:
		return fmt.Sprintf("%d h %d min", hours, n%60)
	default:
		return fmt.Sprintf("%d d %d h", hours/24, hours%24)
	}
}

// Decider says who withdrew a version.
func Decider(r api.Report) string {
	switch by := r.Decision.By; {
	case by == api.ByGate:
		return "HQ's gate, automatically"
	case automatic(r):
		return fmt.Sprintf("plant %s, automatically", plantOf(by))
	default:
		return by
	}
}

func automatic(r api.Report) bool {
	d := r.Decision
	return d.By == api.ByGate || d.Action == api.ActionRollback && d.Request == "" && hasPlant(r, plantOf(d.By))
}

func plantOf(by string) fleet.PlantID { return fleet.PlantID(strings.TrimPrefix(by, api.ByPlant(""))) }

func hasPlant(r api.Report, id fleet.PlantID) bool {
	return slices.Contains(r.Unreported, id) || slices.ContainsFunc(r.Plants, func(p api.PlantReport) bool { return p.ID == id })
}

// firstOrdered returns when the withdrawal was first ordered, and whether that was before it was saved.
func firstOrdered(r api.Report) (first time.Time, earlier bool) {
	first = r.Decision.Time
	for _, e := range r.Events {
		if !e.Ordered.IsZero() && e.Ordered.Before(first) {
			first, earlier = e.Ordered, true
		}
	}
	return first, earlier
}

// Withdrawal says when a version was withdrawn. when writes a time.
func Withdrawal(r api.Report, when func(time.Time) string) string {
	if ordered, earlier := firstOrdered(r); earlier {
		return fmt.Sprintf("ordered %s, and saved %s", when(ordered), when(r.Decision.Time))
	}
	return when(r.Decision.Time)
}

// Containment says whether the version is out of service.
func Containment(r api.Report) Note {
	p := r.Rollback
	nodes := humanize.Comma(int64(p.Nodes)) + " " + english.PluralWord(p.Nodes, "node", "")
	switch {
	case !p.Done:
		return Alarm.Of("%s of %s have confirmed. The others may still be using %s", humanize.Comma(int64(p.Confirmed)), nodes, p.Version)
	case p.Nodes == 0 && (r.Incomplete || r.Ran() > 0):
		return Well.Of("No node runs it")
	case p.Nodes == 0:
		return Well.Of("No node ran it")
	case r.Confirmed.IsZero():
		return Well.Of("Out of service on all %s", nodes)
	}
	if ordered, earlier := firstOrdered(r); earlier {
		return Well.Of("Out of service on all %s, within %s of the order", nodes, Duration(max(time.Second, r.Confirmed.Sub(ordered))))
	}
	return Well.Of("Out of service on all %s, within %s of the decision", nodes, Duration(max(time.Second, r.Confirmed.Sub(r.Decision.Time))))
}

// Exposure says what the version did, and whether that is all.
func Exposure(r api.Report) Note {
	if len(r.Unreported) > 0 && len(r.Plants) == 0 {
		return Alarm.Of("Not known: no figures have come from %s", prose.Some(r.Unreported))
	}
	note, orMore := Well.Of("It gave no verdict on any line"), ""
	if r.Incomplete {
		note, orMore = Alarm.Of("No verdict of it is on record"), " or more"
	}
	if r.Ran() > 0 {
		note = Wary.Of("On %s it passed about %s parts%s, of which about %s%s are suspect",
			prose.Count(r.Ran(), "line"), humanize.Comma(r.Passed), orMore, humanize.Comma(r.Suspect), orMore)
	}
	if len(r.Unreported) > 0 {
		note = Alarm.Of("%s. That leaves out %s, from which no figures have come", note.Text, prose.Some(r.Unreported))
	}
	var gaps []string
	for _, line := range r.Lines() {
		if line.Incomplete {
			gaps = append(gaps, ReportLine(line))
		}
	}
	switch {
	case len(gaps) > 0:
		return Alarm.Of("%s. Records of %s are missing, or have yet to come", note.Text, prose.Some(gaps))
	case !r.Incomplete && !r.Rollback.Done:
		return Wary.Of("%s, so far", note.Text)
	}
	return note
}

// Parts writes one of a report's counts, which is only a lower bound if it is incomplete.
func Parts(n int64, incomplete bool) string {
	switch {
	case !incomplete:
		return humanize.Comma(n)
	case n == 0:
		return "not known"
	}
	return "≥\u00a0" + humanize.Comma(n)
}

// TwoCounts explains why a decision's reason has fewer defects than the recall beside it.
const TwoCounts = "The reason counts only the defects that at least one version rejected, at one rate of labelling. " +
	"A recall counts every labelled defect, also those that both versions passed, so its number can be higher."

// Grounds says, a sentence at a time, what evidence the decision had, beside the gate's that follows it.
// when writes a time.
func Grounds(r api.Report, when func(time.Time) string) (sentences []string) {
	for _, p := range r.Proofs {
		sentences = append(sentences, proven(r.Version(), p)+" These are the counts at the proof, and are weighted down to the kind of part that has the smallest share labelled.")
	}
	byPlant := r.Decision.By != api.ByGate && automatic(r)
	if byPlant && len(r.Proofs) == 0 {
		sentences = append(sentences, fmt.Sprintf("The counts on which %s decided have not reached HQ: kestrel plant status has them there.", plantOf(r.Decision.By)))
	}
	switch {
	case r.Decision.Evidence != nil && !automatic(r):
		sentences = append(sentences, "A person decided. What follows is what the gate had at that moment.")
	case r.Decision.Evidence != nil && byPlant:
		sentences = append(sentences, "What follows did not decide. It is what HQ had at that moment, and lacks the plant's newest labels.")
	case r.Decision.Evidence != nil:
		sentences = append(sentences, TwoCounts)
	case len(r.Proofs) > 0:
		sentences = append(sentences, "A plant's totals follow its proof, so HQ's figures over time may lack these labels.")
	case !byPlant:
		sentences = append(sentences, "The decision came with no evidence of the gate's.")
	}
	if r.LastJudged != nil {
		sentences = append(sentences, fmt.Sprintf("What follows is from the gate's last decision before that, of %s.", when(r.LastJudged.Time)))
	}
	return sentences
}

// proven words the counts on which a plant has withdrawn a version.
func proven(v plan.Version, p health.Proof) string {
	switch {
	case p.Good > 0:
		return fmt.Sprintf("The plant's own counts proved too many false rejects on %s: %s rejected %s of %s good parts.", p.Scope, v, humanize.Comma(p.Rejected), humanize.Comma(p.Good))
	case p.Missed > 0:
		return fmt.Sprintf("The plant's own counts proved a recall under min_recall on %s: %s missed at least %s of %s labelled defects.", p.Scope, v, humanize.Comma(p.Missed), humanize.Comma(p.Defects))
	}
	of := ""
	if p.Class != "" {
		of = " of the class " + p.Class
	}
	return fmt.Sprintf("The plant's own counts proved a loss on %s: of %s labelled defects%s that either version rejected, %s missed %s that the version before it caught, and caught %s that it missed.",
		p.Scope, humanize.Comma(p.Defects), of, v, humanize.Comma(p.Lost), humanize.Comma(p.Gained))
}

// ReportLine names a line of a report.
func ReportLine(l api.LineReport) string {
	if l.ID == "" {
		return "retired lines"
	}
	return string(l.ID)
}

// ReportCaveat says how to read a report's figures.
const ReportCaveat = "A pass is suspect unless another version, which is not withdrawn, passed the part too. " +
	"Each view of a part counts. Each line's counts are rounded up to ten. One marked ≥ lacks records, and may be higher. " +
	"The parts themselves, and each gap in the records, are listed in each plant: kestrel plant trace VERSION --suspect."
