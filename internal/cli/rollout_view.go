package cli

import (
	"fmt"
	"strings"
	"time"

	"kestrel/internal/rollout"
	"kestrel/internal/status"
)

// shownBlockers is how many of a wave's blockers a view names.
const shownBlockers = 5

func phaseWords(phase rollout.Phase) string { return strings.ReplaceAll(string(phase), "_", " ") }

func phaseTone(phase rollout.Phase) tone {
	switch phase {
	case rollout.Done:
		return well
	case rollout.Running:
		return active
	case rollout.RolledBack:
		return alarm
	}
	return wary
}

func waveOf(r status.RolloutStatus) string {
	if r.Wave == 0 {
		return "before its first wave"
	}
	return fmt.Sprintf("wave %d of %d", r.Wave, len(r.Waves))
}

func rolloutHeading(r status.RolloutStatus) []span {
	when := "started " + localTime(r.Started)
	if !r.Ended.IsZero() {
		when = "ended " + localTime(r.Ended)
	}
	return []span{
		strong.of("Rollout %s  ", r.Version), phaseTone(r.State).of("%s", phaseWords(r.State)),
		plain.of("  %s  ", waveOf(r)), faint.of("%s", when),
	}
}

func localTime(t time.Time) string { return t.Local().Format(time.DateTime) }

// drawRollout shows a rollout's waves, and what it waits for or why it ended.
func drawRollout(p *page, r status.RolloutStatus) {
	p.line(rolloutHeading(r)...)
	var rows [][]span
	for i, wave := range r.Waves {
		rows = append(rows, waveRow(i+1, wave))
	}
	p.table("  ", rows)
	if r.Reason != "" {
		p.line(plain.of("  %s", r.Reason))
	}
	// A lone blocker is the reason itself.
	if r.Blocked > 1 {
		drawObstacles(p, "    ", r.Blockers[:min(shownBlockers, len(r.Blockers))], r.Blocked)
	}
	if len(r.Excused) > 0 {
		p.line(faint.of("  excused: %s", some(r.Excused, shownBlockers)))
	}
	if r.NeedsApproval && r.State.Active() {
		p.line(wary.of("  wave %d needs approval: kestrel rollout approve %s", r.Wave+1, r.Version))
	}
}

func waveRow(number int, w status.WaveStatus) []span {
	mark := faint.of("·")
	switch w.State {
	case status.WavePassed:
		mark = well.of("✔")
	case status.WaveCurrent:
		mark = active.of("▶")
	case status.WaveStopped:
		mark = alarm.of("✘")
	}
	row := []span{mark, plain.of("%d", number), plain.of("%s", some(w.On, 3)), faint.of("%s", waveKind(w.Shadow, w.Approve))}
	switch {
	case w.Required > 0 && w.State != status.WaveAhead:
		return append(row, mark.tone.of("%s", bar(int64(w.Running), int64(w.Required))), plain.of("%d/%d required nodes", w.Running, w.Required))
	case w.Lines > 0:
		return append(row, faint.of("%s", count(w.Lines, "line")))
	}
	return row
}

func waveKind(shadow, approve bool) string {
	var kinds []string
	if shadow {
		kinds = append(kinds, "shadow")
	}
	if approve {
		kinds = append(kinds, "on approval")
	}
	return strings.Join(kinds, ", ")
}

// drawObstacles lists some obstacles out of a total.
func drawObstacles(p *page, indent string, obstacles []status.Obstacle, total int) {
	var rows [][]span
	for _, o := range obstacles {
		rows = append(rows, []span{wary.of("%s", o.Scope), plain.of("%s", withoutSubject(o))})
	}
	p.table(indent, rows)
	if total > len(obstacles) {
		p.line(faint.of("%sand %d more", indent, total-len(obstacles)))
	}
}

// withoutSubject shortens a reason that stands beside the name of what it is about.
func withoutSubject(o status.Obstacle) string {
	return strings.Replace(strings.TrimPrefix(o.Reason, string(o.Scope)+" "), " from "+string(o.Scope)+" ", " ", 1)
}

// drawSection lists at most limit obstacles under a title, if there are any.
func drawSection(p *page, title span, obstacles []status.Obstacle, limit int) {
	if len(obstacles) > 0 {
		p.line(title)
		drawObstacles(p, "  ", obstacles[:min(limit, len(obstacles))], len(obstacles))
	}
}

func rolloutFact(r status.RolloutStatus) fact {
	text := phaseWords(r.State) + ", " + waveOf(r)
	if r.Reason != "" {
		text += ": " + r.Reason
	}
	return fact{"rollout " + string(r.Version), text}
}
