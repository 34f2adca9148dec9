package references

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"kestrel/internal/fleet"
)

func (a *agent) givesNoSet(when string) {
	a.t.Helper()
	if set, err := a.Set(fleet.TrackID{Line: lineID}, 0); !errors.Is(err, errCopying) {
		a.t.Fatalf("%s, agent %d offers %d references as the whole set (%v)", when, a.Number, len(set.References), err)
	}
}

func (a *agent) is(want Completeness) {
	a.t.Helper()
	if got := a.Completeness(); got != want {
		a.t.Fatalf("the completeness of agent %d is %d, want %d", a.Number, got, want)
	}
}

func TestNoDiskGivesASetUntilTheOtherAgentIsHeard(t *testing.T) {
	for name, tc := range map[string]struct {
		spoil func(a *agent, old string)
		want  Completeness
	}{
		"sound":              {func(*agent, string) {}, Unheard},
		"empty":              {func(a *agent, _ string) { a.Dir = t.TempDir() }, NeverCopied},
		"old":                {func(a *agent, old string) { a.Dir = old }, Unheard},
		"without its images": {func(a *agent, _ string) { must(t, os.RemoveAll(a.imagesDir())) }, Unheard},
		"with a damaged last page": {func(a *agent, _ string) {
			logs, _ := filepath.Glob(filepath.Join(a.Dir, "catalog", "*"))
			stored, err := os.ReadFile(logs[len(logs)-1])
			must(t, err)
			must(t, os.WriteFile(logs[len(logs)-1], bytes.Replace(stored, []byte(`"id":"y"`), []byte(`"id":"?"`), 1), 0o600))
		}, Unheard},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twoAgents(t)
			a.add("x")
			old := t.TempDir()
			must(t, os.CopyFS(old, os.DirFS(a.Dir)))
			a.add("y")
			tc.spoil(a, old)
			images, _ := os.ReadDir(a.imagesDir())
			b.down.Store(true)
			for range 2 {
				a.crash()
				settle(a)
				a.givesNoSet("with the other agent down")
				a.is(tc.want)
			}
			if left, _ := os.ReadDir(a.imagesDir()); len(left) != len(images) {
				t.Errorf("%d of %d images are left", len(left), len(images))
			}
			b.down.Store(false)
			settle(a)
			a.is(Whole)
			b.down.Store(true)
			settle(a)
			a.hasSet("x", "y")
			a.is(Unheard)
		})
	}
}

func TestALibraryIsWholeOnlyWithTheOtherAgentsImages(t *testing.T) {
	a, b := twoAgents(t)
	b.add("x")
	a.Dir = t.TempDir()
	a.crash()
	must(t, a.pull(t.Context(), a.otherAgents[0]))
	a.is(NeverCopied)
	settle(a)
	a.is(Whole)
}

func TestImagesThatAreLostWhileTheOtherAgentIsDownHoldTheSet(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x", "y")
	b.down.Store(true)
	a.deleteImage(a.hasSet("x", "y").References[0].Image)
	settle(a)
	a.givesNoSet("with an image that only the other has")
}

func TestAgentsThatLackDifferentImagesWaitForEachOthers(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x", "y")
	set := a.hasSet("x", "y").References
	a.deleteImage(set[0].Image)
	b.deleteImage(set[1].Image)
	must(t, a.pull(t.Context(), a.otherAgents[0]))
	a.givesNoSet("while the other lacks as many images")
	settle(a, b)
	a.hasSet("x", "y")
}

func TestAnAgentWithNoRoomLeavesTheSetToTheOther(t *testing.T) {
	a, b := twoAgents(t)
	a.collected("live", "D live", 1)
	a.add("x")
	b.Dir = t.TempDir()
	b.room.Store(importRoom + 1<<20)
	b.crash()
	settle(b, a)
	b.givesNoSet("with no room for a collected image")
	b.is(Whole)
	a.hasSet("live", "x")
}

func TestCollectedImagesThatWentDownWithTheOtherAgentHoldNothing(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x")
	b.collected("live", "D live", 1)
	must(t, a.pull(t.Context(), a.otherAgents[0]))
	a.givesNoSet("while the image can be copied")
	b.down.Store(true)
	settle(a)
	a.hasSet("x")
}

// listing gives the agent a plan with these agents.
func (a *agent) listing(agents ...string) {
	p := *a.plan.Load()
	p.Agents = agents
	a.SetPlan(&p)
}

func TestAnAgentWhoseListLacksTheOtherGivesNoSetUntilThatIsRevoked(t *testing.T) {
	a, b := twoAgents(t)
	b.add("x")
	b.down.Store(true)
	a.Dir, a.Agents = t.TempDir(), a.Agents[:1]
	a.crash()
	a.listing("p01/site/1", "p01/site/2")
	a.givesNoSet("although the other has never called")
	a.is(NeverCopied)
	a.listing("p01/site/1")
	a.hasSet()
	a.is(Whole)
	a.SetPlan(nil)
	a.is(NeverCopied)
}

func TestAnAgentWithANodeInTheOthersPlaceGivesNoSet(t *testing.T) {
	a, b := twoAgents(t)
	b.add("x")
	node := httptest.NewTLSServer(http.NotFoundHandler())
	defer node.Close()
	a.Dir = t.TempDir()
	a.crash()
	right := a.otherAgents[0].addr
	a.otherAgents[0].addr = node.Listener.Addr().String()
	settle(a)
	a.givesNoSet("with a node's address in the other's place")
	a.is(NeverCopied)
	a.otherAgents[0].addr = right
	settle(a)
	a.hasSet("x")
	a.is(Whole)
}
