package references

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

// fill adds n defects of 100 bytes, a minute apart and after all earlier ones. Without a version they are imported.
func fill(c *catalog, n int, caughtBy plan.Version, epoch plan.Epoch, class string) {
	for range n {
		e := entry{Epoch: epoch, Reference: reference.Reference{
			Key: reference.Key(fmt.Sprint(c.seq)), Size: 100, Defective: true, Class: class,
			Origin: reference.Collected, CaughtBy: caughtBy, Time: time.Unix(int64(60*c.seq), 0),
		}}
		if caughtBy == "" {
			e.Origin = reference.Imported
		}
		c.merge(change{Line: "l01", Entry: &e})
	}
}

func census(entries []entry) map[string]int {
	counts := map[string]int{}
	for _, e := range entries {
		counts[string(e.CaughtBy)+e.Class]++
	}
	return counts
}

func wantCensus(t *testing.T, entries []entry, want map[string]int) {
	t.Helper()
	if got := census(entries); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestASetPrefersWhatTheBaselineDidNotChoose(t *testing.T) {
	c := newCatalog()
	fill(c, 500, "", 1, "")
	fill(c, 1000, "v1", 1, "")
	fill(c, 2000, "v2", 2, "")
	wantCensus(t, c.line("l01").set(9, "v2", anyEntry), map[string]int{"": 500, "v1": 1000, "v2": 500})
}

func TestPartsCollectedDuringARolloutNeitherJoinNorDisplaceItsSet(t *testing.T) {
	c := newCatalog()
	fill(c, 70, "v1", 8, "")
	l := c.line("l01")
	before := setOf(l.set(9, "v1", anyEntry))
	fill(c, 500, "v2", 9, "")
	surplus := l.surplus(8000, 9)
	wantCensus(t, surplus, map[string]int{"v2": 491})
	if after := setOf(l.set(9, "v1", anyEntry)); after.Identity != before.Identity {
		t.Error("the set has changed")
	}
}

func TestWornReferencesGiveWayAndAreCountedAsUsed(t *testing.T) {
	c := newCatalog()
	fill(c, 1500, "", 1, "")
	for rollout := range plan.Epoch(reference.MaxUses) {
		if got := setOf(c.line("l01").set(10+rollout, "v1", anyEntry)).Uses; got != int64(rollout) {
			t.Errorf("after %d rollouts the set has %d uses", rollout, got)
		}
		c.merge(change{Line: "l01", Rollout: 10 + rollout})
	}
	fill(c, 1500, "v1", 19, "")
	wantCensus(t, c.line("l01").set(20, "v1", anyEntry), map[string]int{"": 500, "v1": 1500})
}

func TestEachRolloutDrawsAnotherShareOfALargeImport(t *testing.T) {
	c := newCatalog()
	fill(c, 8000, "", 1, "")
	seen := map[reference.Key]bool{}
	for rollout := range plan.Epoch(8) {
		for _, e := range c.line("l01").set(10+rollout, "v1", anyEntry) {
			seen[e.Key] = true
		}
		c.merge(change{Line: "l01", Rollout: 10 + rollout})
	}
	// Eight independent draws of a quarter leave out a tenth.
	if uses := setOf(c.line("l01").set(20, "v1", anyEntry)).Uses; len(seen) < 7000 || len(seen) > 7400 || uses != 2 {
		t.Errorf("eight sets drew %d different references, with %d uses each", len(seen), uses)
	}
}

func TestARunOfDefectsCountsOnce(t *testing.T) {
	c := newCatalog()
	for i := range 200 { // five seconds at 40 parts a second
		at := time.Unix(1e9, 0).Add(time.Duration(i) * 25 * time.Millisecond)
		c.merge(change{Line: "l01", Entry: &entry{Reference: reference.Reference{Key: reference.Key(fmt.Sprint(i)), Defective: true, Origin: reference.Collected, Time: at}}})
	}
	if set := c.line("l01").set(9, "v1", anyEntry); len(set) != 3 {
		t.Errorf("the set has %d", len(set))
	}
}

func TestABusyWeekDisplacesNeitherARareClassNorEarlierCatchesNorMisses(t *testing.T) {
	c := newCatalog()
	fill(c, 100, "", 1, "")
	fill(c, 5, "v1", 1, "pore")
	fill(c, 300, "v1", 1, "")
	oldest := reference.Key(fmt.Sprint(c.seq))
	fill(c, 3000, "v2", 2, "")
	c.merge(change{Line: "l01", Missed: &reference.Missed{Version: "v3", Keys: []reference.Key{oldest}}})
	l := c.line("l01")
	surplus := l.surplus(80_000, 0) // 700 references, and the share for a rollout
	wantCensus(t, surplus, map[string]int{"v2": 2619})
	if slices.ContainsFunc(surplus, func(e entry) bool { return e.Key == oldest }) {
		t.Error("an image that a version misses has gone")
	}
}

func TestRotationDoesNotPushOutTheMemoryOfARemoval(t *testing.T) {
	c := newCatalog()
	c.merge(change{Line: "l01", Entry: new(entry{Reference: reference.Reference{Key: "removed"}, Edits: 2}.tombstone())})
	fill(c, 3*maxCollected, "v1", 1, "")
	l := c.line("l01")
	c.rotate("l01", 1<<40, 0)
	if len(l.entries) > maxCollected*5/4 || !l.entries["removed"].value.Removed {
		t.Errorf("the line has %d entries, and %+v", len(l.entries), l.entries["removed"])
	}
}

func TestCatalogsAgreeWhateverTheOrderOfChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		changes := rapid.SliceOf(rapid.Custom(func(t *rapid.T) change {
			e := entry{Edits: rapid.IntRange(0, 2).Draw(t, "edits"), Labels: rapid.IntRange(0, 2).Draw(t, "labels"), Disputed: rapid.Bool().Draw(t, "disputed")}
			e.Key, e.Defective = rapid.SampledFrom([]reference.Key{"a", "b"}).Draw(t, "key"), rapid.Bool().Draw(t, "defective")
			if rapid.Bool().Draw(t, "removed") {
				e = e.tombstone()
			}
			return change{Line: "l01", Entry: &e}
		})).Draw(t, "changes")
		a, b := newCatalog(), newCatalog()
		for i, ch := range rapid.Permutation(changes).Draw(t, "order") {
			a.merge(changes[i])
			b.merge(ch)
		}
		for key, e := range a.line("l01").entries {
			if other := b.line("l01").entries[key]; !reflect.DeepEqual(e.value, other.value) {
				t.Fatalf("%+v and %+v", e.value, other.value)
			}
		}
		if !reflect.DeepEqual(a.users, b.users) {
			t.Fatalf("the images have the users %v and %v", a.users, b.users)
		}
	})
}

// BenchmarkFullPlant measures the work of one second, in a plant of 25 full lines that each collect a part.
func BenchmarkFullPlant(b *testing.B) {
	lib, err := Open(Options{Dir: b.TempDir(), Room: func(*plan.Plan) int64 { return 1 << 40 }})
	must(b, err)
	p, n := testPlan(), 0
	lib.SetPlan(p)
	collect := func() {
		for line := range 25 {
			n++
			e := entry{Reference: reference.Reference{
				Key: reference.Key(fmt.Sprint(n)), ID: fmt.Sprint(n), Image: reference.DigestOf(fmt.Append(nil, n)), Size: 100,
				Defective: n%3 > 0, Origin: reference.Collected, Time: time.Unix(int64(n), 0),
			}}
			lib.catalog.noteImage(e.Image, true)
			lib.catalog.merge(change{Line: fmt.Sprint("l", line), Entry: &e})
		}
	}
	// It leaves out the scrub, since these images are on no disk.
	second := func() {
		from := cursor{Boot: lib.boot, Seq: lib.catalog.seq}
		collect()
		lib.rotate(p)
		_, err := lib.serveChanges(b.Context(), pki.Name{}, from)
		must(b, errors.Join(err, lib.save()))
		lib.sweep()
	}
	for range maxCollected {
		collect()
	}
	second()
	for b.Loop() {
		second()
	}
}

func anyEntry(entry) bool { return true }

func TestAReferenceCountsOnlyUnderTheTagsThatItWasCaughtUnder(t *testing.T) {
	shaft := entry{Tags: fleet.Tags{"product": "shaft"}}
	if shaft.fits(fleet.Tags{"product": "knuckle"}) {
		t.Error("a shaft's picture counts on a line that makes knuckles")
	}
	if !shaft.fits(fleet.Tags{"product": "shaft", "ring": "early"}) || !shaft.fits(nil) || !(entry{}).fits(shaft.Tags) {
		t.Error("a tag that was only added or removed has switched a reference off")
	}
}
