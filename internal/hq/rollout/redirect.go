package rollout

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// mostNamed is how many scopes a result lists when each of them matters.
const mostNamed = 30

// running returns the lines whose plan puts them on the version's files, or did until those were withdrawn.
func (s *State) running(v plan.Version) map[fleet.LineID]bool {
	lines := map[fleet.LineID]bool{}
	twins := without(s.twins(v), func(twin plan.Version) bool { return s.Withdrawn[twin].Epoch != s.Withdrawn[v].Epoch })
	for _, name := range append(twins, v) {
		reached := s.reached(name)
		for line := range s.Good {
			r, place := s.Occupant(line)
			onTrial := r != nil && r.Version == name && place.First <= r.WaveIn(line.Plant())
			lines[line] = lines[line] || s.newestGood(line, name) || onTrial || reached(line) && s.Held(line)
		}
	}
	return lines
}

// redirect makes a version the newest good one of the lines that leave another, and says what each will serve.
// A version that no gate has passed goes only where there is nothing else, or where it is good already: otherwise a
// rollback would be a way around the gates.
func (d *draft) redirect(leaving map[fleet.LineID]bool, from, to plan.Version) {
	held, moved, whyNot := map[fleet.LineID]bool{}, map[fleet.LineID]bool{}, map[fleet.LineID]string{}
	// interim is what each moved line falls back to by itself.
	interim := map[fleet.LineID]plan.Version{}
	trusted := d.Models[to].Proven && !d.Models[to].Stopgap
	others := d.otherLines(to)
	for line := range leaving {
		good := d.Fallbacks(line)
		switch later, _ := d.Occupant(line); {
		case !leaving[line]:
		case d.withdrawnIn(line.Plant(), to):
			whyNot[line] = "their plant has rolled it back"
		case others[line]:
			whyNot[line] = d.onlyFor(to)
		case len(good) == 0:
			held[line] = true
		case later != nil:
			whyNot[line] = fmt.Sprintf("the rollout of %s has started there since", later.Version)
		case good[0].Version == to:
		case trusted || slices.ContainsFunc(good, named(to)):
			moved[line], interim[line] = true, good[0].Version
		default:
			whyNot[line] = "it has passed no gate, so it needs a rollout ('kestrel rollout advance' hurries one)"
		}
	}
	// The operator has chosen it over the versions in between, so it is not compared with them.
	if len(held) > 0 {
		d.makeGood(plan.Release{Version: to, Since: oldest, Unwatched: true}, in(held), nil)
	}
	if len(moved) > 0 {
		d.makeGood(plan.Release{Version: to, Since: d.raise(), Unwatched: true}, in(moved), nil)
	}
	if changed := d.Fleet.Cover(func(line fleet.LineID) bool { return held[line] || moved[line] }); len(changed) > 0 {
		m := d.Models[to]
		m.Stopgap = !trusted
		d.saveModel(m)
		d.entry.Summary += fmt.Sprintf("; %s is now the good version of %s", to, prose.Some(changed))
	}
	exposed := fleet.NewScopes(d.Withdrawn[from].Exposed...)
	d.sayWhatServes(func(line fleet.LineID) bool { return leaving[line] || exposed.CoversLine(line) }, to, func(line fleet.LineID) string {
		return cmp.Or(whyNot[line], fmt.Sprintf("--to moves only lines that are on %s", from))
	})
	for v, on := range groupLines(d.Fleet, func(line fleet.LineID) string { return string(interim[line]) }) {
		d.detail("%s will serve %s until %s has loaded, since leaving %s waits for no load. If %[2]s must not serve, roll it back too",
			prose.List(on, mostNamed), v, to, from)
	}
}

// sayWhatServes names the version of each chosen line, and the reason wherever that is not the one asked for.
func (d *draft) sayWhatServes(chosen func(fleet.LineID) bool, asked plan.Version, whyNot func(fleet.LineID) string) {
	lines, missed := 0, 0
	outcome := func(line fleet.LineID) string {
		if !chosen(line) {
			return ""
		}
		lines++
		v := d.serves(line)
		if v == asked {
			return fmt.Sprintf("will serve %s", v)
		}
		missed++
		if v == "" {
			return fmt.Sprintf("will not serve %s: %s", asked, whyNot(line))
		}
		return fmt.Sprintf("will serve %s, not %s: %s", v, asked, whyNot(line))
	}
	for words, on := range groupLines(d.Fleet, outcome) {
		d.detail("%s %s", prose.List(on, mostNamed), words)
	}
	switch {
	case lines == 0:
		d.entry.Summary += fmt.Sprintf("; no line was on it, so none goes to %s", asked)
	case missed > 0:
		d.entry.Summary += fmt.Sprintf("; %s will NOT serve %s", prose.Count(missed, "line"), asked)
	}
}

// serves returns the version that HQ wants to give a line's verdicts, or "".
func (s *State) serves(line fleet.LineID) plan.Version {
	if r, place := s.Occupant(line); r != nil && place.Live <= r.WaveIn(line.Plant()) {
		return r.Version
	}
	if good := s.Fallbacks(line); len(good) > 0 {
		return good[0].Version
	}
	return ""
}

// groupLines asks once for each line's kind, and yields each kind but "" with the scopes that cover its lines.
func groupLines(roster *fleet.File, kindOf func(fleet.LineID) string) iter.Seq2[string, []fleet.Scope] {
	return func(yield func(string, []fleet.Scope) bool) {
		var kinds []string
		of := map[fleet.LineID]string{}
		for line := range roster.Lines(fleet.Everything) {
			if kind := kindOf(line.ID); kind != "" {
				if of[line.ID] = kind; !slices.Contains(kinds, kind) {
					kinds = append(kinds, kind)
				}
			}
		}
		for _, kind := range kinds {
			if !yield(kind, roster.Cover(func(line fleet.LineID) bool { return of[line] == kind })) {
				return
			}
		}
	}
}
