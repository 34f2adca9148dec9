package ledger

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
)

func TestDamagedLabelsAreFetchedAgain(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func([]byte) []byte{
		"flipped bit": func(b []byte) []byte { b[len(b)/2] ^= 1; return b },
		"cut short":   func(b []byte) []byte { return b[:len(b)/2] },
		"emptied":     func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 2, 1)
			a := p.agents[0]
			p.judge(0, 20)
			for _, from := range []int{0, 10} { // each start begins a segment
				p.label(a, truth(from, from+10))
				p.settle(p.agents...)
				a.stop()
				p.start(a)
			}
			p.awaitPull(a, p.agents[1])
			a.stop()
			first := must(filepath.Glob(filepath.Join(a.dir, "labels", "*")))[0]
			p.check(os.WriteFile(first, spoil(must(os.ReadFile(first))), 0o600))
			p.start(a)
			p.await("every label to be on the disk again", func() bool {
				stored, _, err := part.LoadLabels(a.ledger.labels, seglog.Position{})
				return err == nil && len(stored) == 20
			})
			p.expect(20, 20, total(p.agents[1]).Defective, a)
		})
	}
}
