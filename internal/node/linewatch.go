package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
)

const (
	// limitsFile lets a node that starts without its agents mark blank frames.
	limitsFile   = "watch-limits.json"
	limitsFormat = 1
)

// blind counts a verdict in its track's watch, and reports whether its frame cannot have shown a defect. It needs n.mu.
func (n *node) blind(j *job, given *opinion, disputed bool) bool {
	return !j.trial && n.counter(j.model).See(linewatch.Part{
		ID: j.ID, Version: given.slot.version, Reject: given.Reject, Disputed: disputed, Score: given.Score, At: j.arrived, Looks: j.frame.Looks(),
	})
}

// counter needs n.mu.
func (n *node) counter(model fleet.ModelName) *linewatch.Counter {
	if n.watches == nil {
		n.watches = map[fleet.ModelName]*linewatch.Counter{}
	}
	if n.watches[model] == nil {
		n.watches[model] = &linewatch.Counter{}
	}
	return n.watches[model]
}

// guidances has what the agents last said under each model name.
type guidances map[fleet.ModelName]linewatch.Guidance

// savedLimits has the default name's apart.
type savedLimits struct {
	linewatch.Guidance
	Named guidances `json:"named,omitempty"`
}

// recallLimits is for a node that has yet to run.
func (n *node) recallLimits() guidances {
	var saved savedLimits
	if err := durable.Load(filepath.Join(n.Config.Data, limitsFile), limitsFormat, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("no blank frame is marked until a site agent answers", "error", err)
	}
	all := guidances{"": saved.Guidance}
	maps.Copy(all, saved.Named)
	for model, g := range all {
		n.counter(model).Follow(g)
	}
	return all
}

// sendCounts feeds the tracks' watches at both agents, and follows their limits. An agent knows a line's alarms only from
// these calls, and waits for one that repeats a new alarm. So the node calls twice at its start, and again after such news.
func (n *node) sendCounts(ctx context.Context, all guidances) {
	n.sendRound(ctx, all)
	for running := true; running; running = clock.SleepToBeat(ctx, linewatch.CountEvery) {
		if n.sendRound(ctx, all) {
			n.sendRound(ctx, all)
		}
	}
}

// sendRound reports whether the answers have brought a new alarm.
func (n *node) sendRound(ctx context.Context, all guidances) (newAlarm bool) {
	due, alarmed := n.takeCounts(all), all.alarmed()
	answers := make([][]linewatch.Guidance, len(due))
	var calls sync.WaitGroup
	for i, counts := range due {
		counts.Known, counts.Alarmed = all[counts.Model], alarmed
		calls.Go(func() { answers[i] = n.postCounts(ctx, counts) })
	}
	calls.Wait()
	changed := false
	n.mu.Lock()
	for i, counts := range due {
		before := all[counts.Model]
		g := before.Follow(answers[i])
		changed = changed || !g.SaysTheSame(before)
		newAlarm = newAlarm || slices.ContainsFunc(g.Standing(), func(name string) bool { return !slices.Contains(before.Standing(), name) })
		all[counts.Model] = g
		n.counter(counts.Model).Follow(g)
		if len(answers[i]) > 0 {
			n.regions.accept(counts.Model, g.Summary.Accepted)
		}
	}
	n.mu.Unlock()
	if changed {
		saved := &savedLimits{all[""], maps.Clone(all)}
		delete(saved.Named, "")
		n.limitsToSave.Set(saved)
	}
	return newAlarm
}

func (all guidances) alarmed() (names []fleet.ModelName) {
	for model, g := range all {
		if len(g.Standing()) > 0 {
			names = append(names, model)
		}
	}
	return names
}

// takeCounts returns those of each name that has had parts, is loaded or has an alarm. The default name's go in any case, and
// show that the node is watched. Empty ones go as often as others, since the calls carry alarms to an agent that was off.
func (n *node) takeCounts(known guidances) (due []linewatch.Counts) {
	n.mu.Lock()
	defer n.mu.Unlock()
	wanted := map[fleet.ModelName]bool{"": true}
	for _, s := range n.slots {
		wanted[s.name] = true
	}
	for _, model := range known.alarmed() {
		wanted[model] = true
	}
	for model := range wanted {
		n.counter(model)
	}
	for model, counter := range n.watches {
		counts := counter.Take()
		if len(counts.Verdicts) > 0 || wanted[model] {
			counts.Model = model
			due = append(due, counts)
		}
	}
	return due
}

// saveLimits runs apart from sendCounts, so that a disk that hangs does not stop the watch.
func (n *node) saveLimits(_ context.Context, g *savedLimits) {
	if g == nil {
		return
	}
	if err := durable.Save(filepath.Join(n.Config.Data, limitsFile), limitsFormat, g); err != nil {
		slog.Warn("cannot save the limits of the line's frames", "error", err)
	}
}

func (n *node) postCounts(ctx context.Context, counts linewatch.Counts) (answers []linewatch.Guidance) {
	ctx, cancel := context.WithTimeout(ctx, linewatch.CountEvery)
	defer cancel()
	var calls sync.WaitGroup
	var mu sync.Mutex
	for _, agent := range n.Config.Agents {
		calls.Go(func() {
			// The polls report an agent that does not answer.
			if answer, err := rpc.Call[linewatch.Guidance](ctx, n.LAN, agent, linewatch.PathCounts, counts); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
			}
		})
	}
	calls.Wait()
	return answers
}
