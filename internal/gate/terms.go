package gate

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
)

// terms is what a watch cannot tell from its parts.
type terms struct {
	AllowedLoss float64
	// Lines is indexed like Watch.Lines, and may be shorter.
	Lines []lineTerms
}

type lineTerms struct {
	// Left marks a line that no longer has the version. What the version did there says nothing of the other lines.
	Left bool
	// Stricter is by how much less loss the line's own release allows than the most lenient one.
	Stricter float64
	// Awaited is the first window whose parts may still get further views.
	Awaited int64
}

func (t *terms) line(i int) lineTerms {
	if i < len(t.Lines) {
		return t.Lines[i]
	}
	return lineTerms{}
}

// LineTerms is how a line stands towards a watch's version.
type LineTerms struct {
	// Has says that it still has the version, and AllowedLoss is that of its release.
	Has         bool
	AllowedLoss float64
	// Complete is the time up to which all of its nodes have sent their records.
	Complete time.Time
}

// Follow tells the watch the largest AllowedLoss of the version's releases, and how each line stands.
// Call it before asking the watch anything.
func (w *Watch) Follow(allowedLoss float64, line func(fleet.LineID) LineTerms) {
	next := terms{AllowedLoss: allowedLoss}
	changed := allowedLoss != w.Terms.AllowedLoss
	for i, id := range w.Lines {
		own := line(id)
		was, is := w.Terms.line(i), lineTerms{Left: !own.Has, Stricter: allowedLoss - own.AllowedLoss, Awaited: max(0, windowAt(own.Complete))}
		next.Lines = append(next.Lines, is)
		changed = changed || was.Left != is.Left || was.Stricter != is.Stricter
		if was.Awaited == is.Awaited {
			continue
		}
		if first := slices.IndexFunc(w.Windows, func(old *window) bool { return old.Number >= min(was.Awaited, is.Awaited) }); first >= 0 {
			w.current = min(w.current, first)
		}
	}
	w.Terms = next
	if changed {
		w.current, w.Due = 0, true
		for _, wave := range w.Waves {
			wave.Plant.SumsAt = outdated
		}
	}
}
