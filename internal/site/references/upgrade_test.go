package references

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/plant/reference"
)

// replica is the catalog and the log of an agent that runs this release or release 4.
type replica struct {
	*catalog
	log      []change
	release4 bool
}

func (r *replica) take(changes ...change) {
	for _, ch := range changes {
		if ch.Entry != nil && r.release4 {
			ch.Entry = new(*ch.Entry)
			ch.Entry.Imports, ch.Entry.Edited, ch.Entry.Renewed = nil, 0, 0
		}
		before := r.seq
		r.merge(ch)
		r.save(before)
	}
}

func (r *replica) save(after uint64) {
	changes, _ := r.since(after, math.MaxInt)
	r.log = append(r.log, changes...)
}

func (r *replica) all() []change {
	changes, _ := r.search(0, math.MaxInt)
	return changes
}

func startReplica(log []change, release4 bool) *replica {
	r := &replica{catalog: newCatalog(), release4: release4}
	r.take(log...)
	r.log = slices.Clone(log)
	if loaded := r.seq; !release4 {
		r.dateEarlierEdits()
		r.save(loaded)
	}
	return r
}

func (r *replica) restored(backup []change) *replica {
	r = startReplica(r.log, r.release4)
	r.take(startReplica(backup, r.release4).all()...)
	return startReplica(r.log, r.release4)
}

func (r *replica) state(key reference.Key) entry {
	if stored := r.line("l01").entries[key]; stored != nil {
		return stored.value
	}
	return entry{Removed: true}
}

// toggle removes a reference that stands, and otherwise imports it. The size tells one import from another.
func (r *replica) toggle(key reference.Key, now time.Time) entry {
	old, audit := r.state(key), Edit{Time: now.Add(time.Millisecond), Added: 1}
	e := entry{Reference: reference.Reference{Key: key, Origin: reference.Imported, Size: now.Unix()}, Edits: old.Edits + 1}
	e.Imports, e.Edited = union(old.Imports, 7), max(now.UnixNano(), r.edited+1)
	if !old.Removed {
		e, audit.Added, audit.Removed = e.tombstone(), 0, 1
	}
	r.take(change{Line: "l01", Entry: &e}, change{Line: "l01", Edit: &audit})
	return e
}

// Each edit is made at an agent that has the one before, which is all that release 4 can order.
func TestTheLastEditStandsThroughUpgradesAndRestores(t *testing.T) {
	type step struct {
		kind          string
		agent, choice int
	}
	kinds := rapid.SampledFrom([]string{"edit", "start", "pull", "back up", "restore", "empty"})
	steps := rapid.Custom(func(t *rapid.T) step {
		return step{kinds.Draw(t, "kind"), rapid.IntRange(0, 1).Draw(t, "agent"), rapid.IntRange(0, 20).Draw(t, "choice")}
	})
	rapid.Check(t, func(t *rapid.T) {
		agents := []*replica{startReplica(nil, true), startReplica(nil, true)}
		backups, last, now := [][]change{nil}, map[reference.Key]entry{}, time.Unix(1000, 0)
		exchange := func() {
			for range 3 {
				before := agents[0].seq + agents[1].seq
				agents[0].take(agents[1].all()...)
				agents[1].take(agents[0].all()...)
				if agents[0].seq+agents[1].seq == before {
					return
				}
			}
			t.Fatal("the agents never agree")
		}
		for _, s := range slices.Concat(rapid.SliceOfN(rapid.SliceOf(steps), 10, 10).Draw(t, "steps")...) {
			now = now.Add(time.Second)
			i := s.agent
			own, other := agents[i], agents[1-i]
			switch s.kind {
			case "edit":
				key := []reference.Key{"x", "y"}[s.choice%2]
				if own.state(key).Edits < last[key].Edits {
					own.take(other.all()...)
				}
				last[key] = own.toggle(key, now)
			case "start":
				agents[i] = startReplica(own.log, s.choice%2 == 1)
			case "pull":
				own.take(other.all()...)
			case "back up":
				backups = append(backups, own.all())
			case "restore":
				agents[i] = own.restored(backups[s.choice%len(backups)])
			case "empty":
				other.take(own.all()...)
				agents[i] = startReplica(nil, own.release4)
			}
		}
		exchange()
		for key, want := range last {
			for i, a := range agents {
				if got := a.state(key); got.Removed != want.Removed || got.Size != want.Size {
					t.Fatalf("agent %d has %+v, and the last edit made %+v", i, got, want)
				}
			}
		}
	})
}

func TestARestoreKeepsWhatAnAgentOfRelease4HasEditedSince(t *testing.T) {
	for _, behind := range []time.Duration{0, time.Hour} {
		for edits := 1; edits <= 3; edits++ {
			upgraded, old, now := startReplica(nil, false), startReplica(nil, true), time.Now()
			want := upgraded.toggle("x", now)
			old.take(upgraded.all()...)
			var backups [][]change
			for range edits {
				backups = append(backups, upgraded.all(), old.all())
				now = now.Add(time.Second)
				want = old.toggle("x", now.Add(-behind))
				upgraded.take(old.all()...)
			}
			for i, backup := range backups {
				if got := upgraded.restored(backup).state("x"); got.Removed != want.Removed || got.Size != want.Size {
					t.Errorf("backup %d undoes edit %d of an agent whose clock is %v behind", i, edits, behind)
				}
			}
		}
	}
}
