package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
)

// One model can score differently on two processors, GPUs or builds of its runner. Line mates therefore compare the scores
// of their warm-ups. A node that has no majority on its side marks its verdicts. See journal/mates-that-disagree.md.

// compareEvery is how soon a difference shows after a line mate's load, and ends after that one has been mended.
const compareEvery = 5 * time.Second

const (
	// scoresFile, in the identity folder, keeps lineMateScores through a restart or a new disk, after which a line mate may be off.
	scoresFile   = "peer-scores.json"
	scoresFormat = 1
)

// sampleScores has those of the versions that a node has loaded.
type sampleScores map[scored]runtime.SampleScores

// scored is a version, or VERSION/VARIANT. Variants may well differ in their scores, so line mates compare only within one.
type scored string

func (s *slot) scored() scored { return scored(path.Join(string(s.version), string(s.variant))) }

func (s scored) version() plan.Version {
	version, _, _ := strings.Cut(string(s), "/")
	return plan.Version(version)
}

func (n *node) sampleScores() sampleScores {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := sampleScores{}
	for _, s := range n.slots {
		if scores, fixed := s.model.SampleScores(); fixed {
			all[s.scored()] = scores
		}
	}
	return all
}

func (n *node) serveSampleScores(context.Context, pki.Name, struct{}) (sampleScores, error) {
	return n.sampleScores(), nil
}

// lineMateScores has what each line mate said last. It outlasts a line mate's silence, which does not show that the line mate was wrong.
type lineMateScores map[fleet.NodeID]sampleScores

// votes counts the line mates whose scores agree with a model's, and those whose scores differ.
type votes struct{ agree, differ int }

// outvoted is true in a tie too, since nothing then shows which side is right.
func (v votes) outvoted() bool { return v.differ > v.agree }

func (m lineMateScores) votesOn(version scored, own runtime.SampleScores) (v votes) {
	for _, scores := range m {
		switch theirs, loaded := scores[version]; {
		case !loaded:
		case own.Differ(theirs):
			v.differ++
		default:
			v.agree++
		}
	}
	return v
}

// compareWithLineMates begins anew after each load.
func (n *node) compareWithLineMates(ctx context.Context, load uint64) {
	for due := load != 0; due; due = clock.Sleep(ctx, compareEvery) {
		n.mu.Lock()
		mates := n.rules.LineMatesInService()
		scores := maps.Clone(n.lineMateScores)
		line, _ := n.rules.Line()
		maps.DeleteFunc(scores, func(id fleet.NodeID, _ sampleScores) bool {
			return !slices.ContainsFunc(line.Nodes, func(mate fleet.Node) bool { return mate.ID == id && !mate.Maintenance })
		})
		n.setLineMateScores(scores)
		n.mu.Unlock()
		if len(n.sampleScores()) > 0 {
			callLineMates(ctx, n, mates, rpc.PathSampleScores, n.hearScores)
		}
	}
}

// callLineMates passes each answer on as it comes.
func callLineMates[Answer any](ctx context.Context, n *node, mates map[fleet.NodeID]string, path string, hear func(fleet.NodeID, Answer)) {
	ctx, cancel := context.WithTimeout(ctx, compareEvery)
	defer cancel()
	var calls sync.WaitGroup
	for id, addr := range mates {
		calls.Go(func() {
			if theirs, err := rpc.Call[Answer](rpc.Expect(ctx, pki.NodeName(id)), n.LAN, addr, path, struct{}{}); err == nil {
				hear(id, theirs)
			}
		})
	}
	calls.Wait()
}

// hearScores keeps a line mate's earlier scores of the plan's versions, since one that has restarted has none until its loads end.
func (n *node) hearScores(id fleet.NodeID, theirs sampleScores) {
	n.mu.Lock()
	defer n.mu.Unlock()
	known := sampleScores{}
	for version, scores := range n.lineMateScores[id] {
		if _, listed := n.rules.Plan().Models[version.version()]; listed {
			known[version] = scores
		}
	}
	maps.Copy(known, theirs)
	scores := maps.Clone(n.lineMateScores)
	scores[id] = known
	n.setLineMateScores(scores)
}

// setLineMateScores needs n.mu. The save shares the scores, so they are never changed in place.
func (n *node) setLineMateScores(scores lineMateScores) {
	if !maps.EqualFunc(scores, n.lineMateScores, maps.Equal) {
		n.lineMateScores = scores
		n.scoresToSave.Set(&scores)
	}
	n.countVotes()
}

func recallScores(dir string) lineMateScores {
	scores := lineMateScores{}
	if err := durable.Load(filepath.Join(dir, scoresFile), scoresFormat, &scores); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("this node's scores are compared only with those of the line mates that answer", "error", err)
	}
	return scores
}

func saveScores(ctx context.Context, dir string, scores *lineMateScores) {
	for backoff := (clock.Backoff{}); scores != nil; {
		if durable.Save(filepath.Join(dir, scoresFile), scoresFormat, scores) == nil || !backoff.Wait(ctx) {
			return
		}
	}
}

// countVotes needs n.mu.
func (n *node) countVotes() {
	for version, s := range n.slots {
		own, _ := s.model.SampleScores()
		was := s.votes
		s.votes = n.lineMateScores.votesOn(s.scored(), own)
		if s.votes.differ > was.differ {
			slog.Error("line mates give the same inputs other scores", "version", version, "here", own, "there", fmt.Sprint(n.lineMateScores), "marks", s.votes.outvoted())
		}
	}
}
