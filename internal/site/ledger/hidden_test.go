package ledger

import (
	"os"
	"testing"
)

func TestLabelsTakenBeforeTheDisksWereMountedAreKept(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	p.judge(0, 20)
	p.label(p.agents[0], truth(0, 20))
	for _, a := range p.agents {
		p.check(os.Rename(a.dir, a.dir+"-hidden"))
		p.check(os.Mkdir(a.dir, 0o700))
	}
	for _, a := range p.agents {
		a.stop()
	}
	p.start(p.agents...)
	p.expect(20, 20, 2, p.agents...)
}
