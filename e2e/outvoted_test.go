package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnOutvotedNodeStillMarksOnAnEmptyDiskBesideADeadMate(t *testing.T) {
	const odd = "p01/l01/n2"
	l := up(t, setup{fleet: onePlant, model: probe{OddNode: "n2"}.folder(t)}).probeLine()
	l.await(func() error {
		for _, folder := range []string{l.config(odd).Identity, l.config(odd).Data} {
			if text, _ := os.ReadFile(filepath.Join(folder, "peer-scores.json")); strings.Contains(string(text), `"v1"`) {
				return nil
			}
		}
		return errors.New("it has not saved its mate's scores")
	})
	// The agents forget the line mate's address too.
	l.kill("p01/l01/n1", "p01/site/1", "p01/site/2")
	l.wipe(odd)
	l.boot(odd, "p01/site/1", "p01/site/2")
	l.await(func() error {
		v, err := l.judge(plainFrame)
		if err == nil && !v.Reinspect {
			t.Errorf("a part got %+v", v)
		}
		return err
	})
}
