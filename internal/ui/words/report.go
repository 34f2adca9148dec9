package words

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/platform/prose"
)

// Minutes writes a time that is known to a minute.
func Minutes(n int64) string {
	switch hours := n / 60; {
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
	case r.Decision.Action == api.ActionRollback && r.Decision.Request == "" && hasPlant(r, fleet.PlantID(by)):
		return fmt.Sprintf("plant %s, automatically", by)
	default:
		return by
	}
}

func hasPlant(r api.Report, id fleet.PlantID) bool {
	return slices.Contains(r.Unreported, id) || slices.ContainsFunc(r.Plants, func(p api.PlantReport) bool { return p.ID == id })
}

// Containment says whether the version is out of service.
func Containment(r api.Report) Note {
	p := r.Rollback
	switch {
	case !p.Done:
		return Alarm.Of("%d of %s have confirmed. The others may still be using %s", p.Confirmed, prose.Count(p.Nodes, "node"), p.Version)
	case p.Nodes == 0:
		return Well.Of("No node ran it")
	case r.Confirmed.IsZero():
		return Well.Of("Out of service on all %s", prose.Count(p.Nodes, "node"))
	}
	return Well.Of("Out of service on all %s, within %s of the decision", prose.Count(p.Nodes, "node"), Duration(max(time.Second, r.Confirmed.Sub(r.Decision.Time))))
}

// Exposure says what the version did, and whether that is all.
func Exposure(r api.Report) Note {
	note := Note{Text: "It gave no verdict on any line", Tone: Well}
	if r.Lines() > 0 {
		note = Wary.Of("On %s it passed about %s parts, of which about %s are suspect", prose.Count(r.Lines(), "line"), humanize.Comma(r.Passed), humanize.Comma(r.Suspect))
	}
	switch {
	case len(r.Unreported) > 0 && len(r.Plants) == 0:
		return Alarm.Of("Not known: no figures have come from %s", prose.Some(r.Unreported))
	case len(r.Unreported) > 0:
		return Alarm.Of("%s. That leaves out %s, from which no figures have come", note.Text, prose.Some(r.Unreported))
	case !r.Rollback.Done:
		return Wary.Of("%s, so far", note.Text)
	}
	return note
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
	"Each view of a part counts. Each line's counts are rounded up to ten, and cover the records that have reached the plant's site agents. " +
	"The parts themselves, and any gaps in the records, are listed in each plant: kestrel plant trace VERSION --suspect."
