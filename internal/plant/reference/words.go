package reference

import (
	"cmp"
	"errors"
	"fmt"

	"kestrel/internal/platform/prose"
)

// Truth returns "defective" or "good".
func (r Reference) Truth() string {
	if r.Defective {
		return "defective"
	}
	return "good"
}

// Truth is "disputed" for a part whose labels disagree.
func (l Listed) Truth() string {
	if l.Disputed {
		return "disputed"
	}
	return l.Reference.Truth()
}

// Add takes in the answer to a further request of the same import.
func (a *Added) Add(more Added) {
	a.Added += more.Added
	a.Changed += more.Changed
	a.Known += more.Known
	a.Refused = append(a.Refused, more.Refused...)
	a.Uncopied = cmp.Or(a.Uncopied, more.Uncopied)
	a.Lost += more.Lost
}

func (a Added) String() string {
	text := fmt.Sprintf("Added %s.", prose.Count(a.Added, "reference"))
	if a.Changed > 0 {
		text += fmt.Sprintf(" Changed the class or origin of %d.", a.Changed)
	}
	if a.Known > 0 {
		text += fmt.Sprintf(" The line had %d already, by the same name or as a copy of the same picture.", a.Known)
	}
	return text
}

// Err says so if only one disk has the change, or if the plant has lost references.
func (c Copies) Err() (err error) {
	if c.Lost > 0 {
		err = fmt.Errorf("this is saved, but damage to a site agent's disk has taken %s off the plant's lines: restore a backup, or check each line's list. Lists and backups no longer warn of that", prose.Count(c.Lost, "reference"))
	}
	if c.Uncopied == "" {
		return err
	}
	return errors.Join(err, fmt.Errorf("only one site agent has this so far, and the other copies it once it can: %s", c.Uncopied))
}

// Notes says what a person should know or do about the listed lines.
func (l Listing) Notes() (notes []string) {
	if l.Space == 0 {
		notes = append(notes, "The fleet file turns references off in this plant, so none is used.")
	}
	if l.Partial {
		notes = append(notes, "This agent has not copied the other's references, no longer hears it, or has a damaged list, so there may be more.")
	}
	if l.Full {
		notes = append(notes, "This agent's disk is nearly full, so it collects no references.")
	}
	for _, s := range l.Lines {
		if s.Lacking > 0 {
			notes = append(notes, fmt.Sprintf("%s: this agent lacks the images of %d. It copies them if the other has them and its disk has room; otherwise add them again.", s.Line, s.Lacking))
		}
		if 2*s.Worn > s.Defective+s.Good {
			notes = append(notes, fmt.Sprintf("%s: most have served %d rollouts or more, so a version must do better on them to pass. Add fresh images.", s.Line, MaxUses))
		}
	}
	return notes
}
