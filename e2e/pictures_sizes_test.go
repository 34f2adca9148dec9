package e2e

import (
	"errors"
	"testing"

	"kestrel/oip"
)

func TestAnEmptyNodeMarksALostRegionLikeItsMateUntilTheLineIsAccepted(t *testing.T) {
	const emptied, mate = "p01/l01/n1", "p01/l01/n2"
	l := up(t, setup{fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 2}]}\n", model: pictureProbe(t, "1", "")}).probeLine()
	marked := errors.New("the verdict is marked")
	judge := func(node string, side int64) error {
		part, _ := l.next(plainFrame)
		station := l.patientStation(node)
		defer station.Close()
		v, err := station.Judge(t.Context(), part, oip.Tensor{Datatype: "UINT8", Shape: []int64{side, side}, Data: make([]byte, side*side)})
		if v.Reinspect {
			return marked
		}
		return err
	}
	awaitUnmarked := func(node string, side int64) { l.await(func() error { return judge(node, side) }) }
	for range 100 {
		awaitUnmarked(mate, 8)
	}
	l.awaitSaved(mate, "regions.json", "8x8")
	l.wipe(emptied)
	l.boot(emptied)
	l.awaitSaved(emptied, "regions.json", "8x8")
	for _, node := range []string{emptied, mate} {
		awaitUnmarked(node, 8)
		if err := judge(node, 32); !errors.Is(err, marked) {
			t.Errorf("%s does not mark the whole sensor: %v", node, err)
		}
	}
	l.inPlant("p01", 0, "accept", "l01", "--forget", "--reason", "a larger product")
	awaitUnmarked(emptied, 32)
	awaitUnmarked(mate, 32)
}
