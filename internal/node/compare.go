package node

import (
	"context"
	"log/slog"
	"time"

	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// One model can score differently on two processors, GPUs or builds of its runner. Line mates therefore compare the scores
// of their warm-ups. Nothing shows which of them is right, so a difference is only reported. See journal/mates-that-disagree.md.

// compareEvery is how soon a difference shows after a load, and ends after the mate has been mended or has left.
const compareEvery = 5 * time.Second

// sampleScores has those of the versions that a node has loaded.
type sampleScores map[plan.Version]runtime.SampleScores

func (n *node) sampleScores() sampleScores {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := sampleScores{}
	for version, s := range n.slots {
		if scores, fixed := s.model.SampleScores(); fixed {
			all[version] = scores
		}
	}
	return all
}

func (n *node) serveSampleScores(context.Context, pki.Name, struct{}) (sampleScores, error) {
	return n.sampleScores(), nil
}

func (n *node) compareWithMates(ctx context.Context) {
	for clock.Sleep(ctx, compareEvery) {
		own := n.sampleScores()
		if len(own) == 0 {
			continue
		}
		differing := n.differingScores(ctx, own)
		n.mu.Lock()
		for version, s := range n.slots {
			other, differs := differing[version]
			if differs && !s.differs {
				slog.Error("a line mate gives the same inputs other scores", "version", version, "here", own[version], "there", other)
			}
			s.differs = differs
		}
		n.mu.Unlock()
	}
}

// differingScores asks each mate in turn.
func (n *node) differingScores(ctx context.Context, own sampleScores) sampleScores {
	n.mu.Lock()
	mates := n.rules.MateAddresses()
	n.mu.Unlock()
	differing := sampleScores{}
	for _, addr := range mates {
		ctx, cancel := context.WithTimeout(ctx, compareEvery)
		theirs, _ := rpc.Call[sampleScores](ctx, n.LAN, addr, rpc.PathSampleScores, struct{}{}) // a mate that is down, or runs release 3, has none
		cancel()
		for version, other := range theirs {
			if scores, loaded := own[version]; loaded && scores.Differ(other) {
				differing[version] = other
			}
		}
	}
	return differing
}
