package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A node's two folders and both agents all go back to an orderly stop, so only HQ can know that the plant has run since.
func TestAPlantThatIsPutBackFromImagesNamesTheGap(t *testing.T) {
	expectAGapAfterPuttingBack(t, "p01/l01/n1", "p01/l02/n1", "p01/site/1", "p01/site/2")
}

func TestAPlantNamesTheGapIfOnlyOneNodeIsPutBackWithItsAgents(t *testing.T) {
	expectAGapAfterPuttingBack(t, "p01/l02/n1", "p01/site/1", "p01/site/2")
}

func expectAGapAfterPuttingBack(t *testing.T, putBack ...string) {
	r := up(t, setup{fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 1}, {id: l02, nodes: 1}]}\n"})
	machines := []string{"p01/l01/n1", "p01/l02/n1", "p01/site/1", "p01/site/2"}
	defer r.allowStall("p01")()
	restart := func(whileOff func(home, image string), images string) {
		for _, name := range machines {
			r.stopCleanly(name)
		}
		for _, name := range putBack {
			whileOff(filepath.Dir(r.process(name).Data), filepath.Join(images, name))
		}
		noted := r.witnessesNoted()
		r.boot("p01")
		r.awaitWhole()
		r.awaitParts("p01", 10)
		r.await(noted)
	}
	images := t.TempDir()
	restart(func(home, image string) {
		for _, folder := range []string{"data", "identity"} {
			must(t, os.CopyFS(filepath.Join(image, folder), os.DirFS(filepath.Join(home, folder))))
		}
	}, images)
	r.inPlant("p01", 0, "trace", "v1")
	restart(func(home, image string) {
		for _, folder := range []string{"data", "identity"} {
			must(t, os.RemoveAll(filepath.Join(home, folder)))
			must(t, os.CopyFS(filepath.Join(home, folder), os.DirFS(filepath.Join(image, folder))))
		}
	}, images)
	r.inPlant("p01", 3, "trace", "v1").says("gap: all nodes")
	r.trial("v2")
	r.inPlant("p01", 0, "trace", "v2")
}

// witnessesNoted returns a check that HQ has noted both nodes' starts at the word of each agent since the call.
func (r *rig) witnessesNoted() func() error {
	const said = "HQ has noted a node's start"
	before := []int{r.logged("p01/site/1", said), r.logged("p01/site/2", said)}
	return func() error {
		if r.logged("p01/site/1", said) < before[0]+2 || r.logged("p01/site/2", said) < before[1]+2 {
			return errors.New("HQ has not noted the starts from both agents")
		}
		return nil
	}
}
