package ledger

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
)

// The segment is rewritten as by an agent that has gone on from an image of its memory: it takes the nodes' new blocks
// first, and then gets the forgotten ones back.
func TestNoReaderMissesRecordsOfAnAgentThatHasUsedOffsetsTwice(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 100)
	p.settle(a, b)
	p.awaitPull(b, a)
	_, own := p.follow(a, "")
	_, now := p.follow(a, part.CursorNow)
	_, others := p.follow(b, "")
	b.stop()
	pulled := b.ledger.state.Pulled[a.addr]
	p.judge(100, 110)
	p.settle(a)
	if parts, _ := p.follow(a, own.Cursor); len(parts) != 10 {
		t.Fatalf("the unchanged log gives %d records after the cursor", len(parts))
	}
	a.stop()
	path := must(seglog.Open(filepath.Join(a.dir, recordsName), segmentSize)).Path(pulled.Records)
	data, passed := must(os.ReadFile(path)), pulled.Records.Offset
	p.check(os.WriteFile(path, slices.Concat(data[passed:], data[:passed]), 0o600))
	p.start(a)

	for name, before := range map[string]part.Feed{"its own": own, "its newest": now, "the other agent's": others} {
		if parts, feed := p.follow(a, before.Cursor); len(parts) != 110 || feed.Rewound {
			t.Errorf("%s cursor gives %d records, and the agent has rewound: %t", name, len(parts), feed.Rewound)
		}
	}
	var decoder part.Decoder
	copied := 0
	for _, block := range must(a.ledger.servePull(t.Context(), b.name, pullRequest{From: pulled})).Blocks {
		_, records, err := decoder.Decode(block)
		p.check(err)
		copied += len(records)
	}
	if copied != 110 {
		t.Errorf("the other agent gets %d records", copied)
	}
}
