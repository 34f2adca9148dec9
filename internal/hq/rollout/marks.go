package rollout

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/past"
	"kestrel/internal/plan"
)

// Runs says in which runs a history was made. HQ begins one each time that it opens.
type Runs struct {
	// Current is the run that is open, and OfEpoch the one that began the present epoch.
	Current plan.RunID `json:"current,omitempty"`
	OfEpoch plan.RunID `json:"of_epoch,omitempty"`
	// Earlier has the runs before OfEpoch.
	Earlier plan.Runs `json:"earlier,omitempty"`
}

// leaving returns the runs after a change that ends the epoch.
func (r Runs) leaving(epoch plan.Epoch) Runs {
	if r.OfEpoch != r.Current && epoch > 0 {
		r.Earlier = overlay(r.Earlier, plan.Runs{r.OfEpoch: epoch})
	}
	r.OfEpoch = r.Current
	return r
}

// withEpoch returns the last epoch of each run that has begun one, given the present epoch.
func (r Runs) withEpoch(epoch plan.Epoch) plan.Runs {
	return unite(r.Earlier, plan.Runs{r.OfEpoch: epoch})
}

// unite returns the later epoch of each run.
func unite(a, b plan.Runs) plan.Runs { return overlay(a, laterThan(b, a)) }

// Upgraded reports whether release 4 or later has opened or rescued the history. No plant has a copy of any other.
func (s *State) Upgraded() bool { return s.Runs.Current != 0 || s.Rescue != nil }

// Blank reports whether nothing has ever been changed.
func (s *State) Blank() bool { return s.Seq == 0 && s.Rescue == nil }

// markOf must never change, or every plan that plants hold would seem to be from another history.
func markOf(e *api.Entry) plan.Mark {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %q %q %q", e.Seq, e.Epoch, e.Time.UnixNano(), e.By, e.Request, e.Summary))
	return max(1, plan.Mark(binary.BigEndian.Uint32(sum[:])))
}

func headOf(e *api.Entry) plan.Head { return plan.Head{Seq: e.Seq, Mark: markOf(e)} }

// opening returns the index in the history of the change that began the epoch, or else that of the first later one.
func (s *State) opening(epoch plan.Epoch) (i int, found bool) {
	return slices.BinarySearchFunc(s.History, epoch, func(e *api.Entry, epoch plan.Epoch) int { return cmp.Compare(e.Epoch, epoch) })
}

// BeganEpoch reports whether the entry is the first of its epoch.
func (s *State) BeganEpoch(e *api.Entry) bool {
	i, found := s.opening(e.Epoch)
	return found && s.History[i].Seq == e.Seq
}

// Point returns the place of the present epoch.
func (s *State) Point() plan.Point {
	at := plan.Point{Epoch: s.Epoch, Run: s.Runs.OfEpoch}
	if i, found := s.opening(s.Epoch); found {
		at.Mark = markOf(s.History[i])
	}
	return at
}

// addPlace says where in HQ's history the plan stands, and returns when its epoch began. The first epoch of a run touches
// every plant, so all plans are from the run of the present epoch.
func (s *State) addPlace(p *plan.Plan) (began time.Time) {
	var mark plan.Mark
	p.Epoch = PlanEpoch(s, p.Plant)
	if i, found := s.opening(p.Epoch); found {
		mark, began = markOf(s.History[i]), s.History[i].Time
	}
	p.Mark, p.Run, p.Runs = mark.Pack(), s.Runs.OfEpoch, maps.Clone(unite(s.Runs.Earlier, s.Rejoined[p.Plant]))
	return began
}

// Knows reports whether HQ's plans may replace a plant's at the points: each is from HQ's own history, or a person has let it go.
func (s *State) Knows(plant fleet.PlantID, points ...plan.Point) bool {
	return !slices.ContainsFunc(points, func(at plan.Point) bool {
		if s.Rejoined[plant].Cover(at) || at.Run == 0 && at.Epoch <= s.recovery().Merged[plant] {
			return false
		}
		began, archived := s.Past.Opening(at.Epoch)
		if i, found := s.opening(at.Epoch); found && !archived {
			began = past.Place{Epoch: at.Epoch, Mark: markOf(s.History[i])}
		} else if !archived {
			return true
		}
		return began.Epoch != at.Epoch || at.Mark != 0 && at.Mark != began.Mark
	})
}

// markAt returns the mark of the entry with that Seq, or zero if the history is shorter.
func markAt(s *State, seq uint64) plan.Mark {
	if e := s.History.At(seq); e != nil {
		return markOf(e)
	}
	if seq > 0 && seq <= s.Past.Through() {
		return s.Past.MarkAt(seq)
	}
	return 0
}

// Head names the state's history.
func (s *State) Head() plan.Head {
	if len(s.History) == 0 {
		return plan.Head{}
	}
	return headOf(s.History[len(s.History)-1])
}

// Continues reports whether the state has every change of the history with that head.
func (s *State) Continues(h plan.Head) bool {
	return h.Seq == 0 || h.Mark != 0 && markAt(s, h.Seq) == h.Mark
}

// Supersedes reports whether the state continues the history with that head, or has buried it.
func (s *State) Supersedes(h plan.Head) bool {
	return s.Continues(h) || slices.Contains(s.BuriedHeads, h)
}

// Beyond returns the entries of the history that the other state does not share.
func (s *State) Beyond(other *State) []*api.Entry {
	// Two histories that have parted never meet again.
	shared := sort.Search(int(min(s.Head().Seq, other.Head().Seq)), func(i int) bool { return markAt(s, uint64(i+1)) != markAt(other, uint64(i+1)) })
	return s.History.After(uint64(shared))
}
