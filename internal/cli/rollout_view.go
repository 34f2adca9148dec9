package cli

import (
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

// shownBlockers is how many of a wave's blockers a view names.
const shownBlockers = 5

func rolloutHeading(r api.RolloutStatus) []span {
	when := "started " + localTime(r.Started)
	if !r.Ended.IsZero() {
		when = "ended " + localTime(r.Ended)
	}
	title := string(r.Version)
	if r.Model != "" {
		title += " of " + r.Model.String()
	}
	return []span{
		strong.of("Rollout %s  ", title), noted(words.Phase(r.State)),
		plain.of("  %s  ", words.Wave(r)), faint.of("%s", when),
	}
}

func localTime(t time.Time) string { return t.Local().Format(time.DateTime) }

// drawRollout shows a rollout's waves, and what it waits for or why it ended.
func drawRollout(p *page, r api.RolloutStatus) {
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
	if r.NeedsPerson != "" && !r.NeedsApproval {
		p.line(wary.of("  waits for a person: %s", r.NeedsPerson))
	}
	if r.Left != nil {
		p.line(faint.of("  until the promotion: %s", words.Left(r.Left)))
	}
	if r.Emergency {
		p.line(wary.of("  emergency: no change window or freeze holds it"))
	}
	if len(r.Except) > 0 {
		p.line(faint.of("  except: %s", prose.List(r.Except, shownBlockers)))
	}
	if len(r.Skipped) > 0 {
		p.line(faint.of("  skipped: %s", prose.List(r.Skipped, shownBlockers)))
	}
	if len(r.Excused) > 0 {
		p.line(faint.of("  excused: %s", prose.List(r.Excused, shownBlockers)))
	}
	// Once the approval is what the wave waits for, the reason has the command.
	if command := "kestrel rollout approve " + string(r.Version); r.NeedsApproval && r.State.Active() && !strings.Contains(r.Reason, command) {
		p.line(wary.of("  wave %d needs approval: %s", words.NextWave(r), command))
	}
}

func waveRow(number int, w api.WaveStatus) []span {
	mark := faint.of("·")
	switch w.State {
	case api.WavePassed:
		mark = well.of("✔")
	case api.WaveCurrent:
		mark = active.of("▶")
	case api.WaveStopped:
		mark = alarm.of("✘")
	}
	row := []span{mark, plain.of("%d", number), plain.of("%s", prose.List(w.On, 3)), faint.of("%s", words.WaveStanding(w))}
	switch {
	case w.Required > 0 && w.State != api.WaveAhead:
		return append(row, mark.tone.of("%s", bar(int64(w.Running), int64(w.Required))), plain.of("%d/%d required nodes", w.Running, w.Required))
	case w.Lines > 0:
		return append(row, faint.of("%s", prose.Count(w.Lines, "line")))
	}
	return row
}

// drawObstacles lists some obstacles out of a total.
func drawObstacles(p *page, indent string, obstacles []api.Obstacle, total int) {
	var rows [][]span
	for _, o := range obstacles {
		rows = append(rows, []span{wary.of("%s", o.Scope), plain.of("%s", words.WithoutSubject(o))})
	}
	p.table(indent, rows)
	if total > len(obstacles) {
		p.line(faint.of("%sand %d more", indent, total-len(obstacles)))
	}
}

// drawSection lists at most limit obstacles under a title, if there are any.
func drawSection(p *page, title span, obstacles []api.Obstacle, limit int) {
	if len(obstacles) > 0 {
		p.line(title)
		drawObstacles(p, "  ", obstacles[:min(p.rows(limit), len(obstacles))], len(obstacles))
	}
}

func rolloutFact(r api.RolloutStatus) fact {
	text := words.Phase(r.State).Text + ", " + words.Wave(r)
	if r.Reason != "" {
		text += ": " + r.Reason
	}
	return fact{"rollout " + string(r.Version), text}
}
