package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/modelstore"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

const (
	// loadTimeout is when a load that hangs counts as failed.
	loadTimeout = 10 * time.Minute
	// slowLoad is when the files are checked while a load still runs, since damage may be what holds it up.
	slowLoad = 5 * time.Second
)

// slot is a version in memory.
type slot struct {
	name    fleet.ModelName
	version plan.Version
	// files is the digest of what was loaded, and runner the name of the runner among that, if any.
	files           plan.Digest
	variant         plan.VariantName
	runner          string
	model           runtime.Model
	inputs, outputs []oip.Tensor
	// objected says that the load has found a reason not to trust the verdicts.
	objected bool
	// moved says that the warm-up's scores are not those of this node's first load of the files.
	moved bool

	// The rest needs the node's mu. users counts the parts that the model was asked about and that are not yet settled.
	// It only rises while the slot is in the node's map.
	users int
	// serves says that the model gives its name's verdicts.
	serves bool
	// proven says that the model has judged a frame from the line.
	proven bool
	// misread says that the model's last output gave a reason not to trust its verdict.
	misread bool
	// votes is how the line mates' scores compare with the model's.
	votes votes
	// nextVerdictDoubt is when the node may next log a doubt about a frame that the model was given.
	nextVerdictDoubt time.Duration
	// death is why the model has stopped working, and excused says that a frame was to blame.
	death   error
	excused bool
}

func (n *node) loadModel(ctx context.Context, load swap.Load) {
	if load.ID == 0 {
		return
	}
	doubt := n.ownScores.doubtAbout(load, stored{ctx, n, load.Candidate})
	began := clock.Now()
	model, err := n.loadAndVerify(ctx, load)
	proven, moved := false, false
	if err == nil {
		moved, err = n.compareWithFirstLoad(load, model, doubt)
	}
	if err == nil && load.Candidate {
		proven, err = n.trySafeFrame(ctx, load, model)
	}
	outcome := swap.Succeeded
	switch {
	case err == nil:
		n.counters.Loaded.Add(1)
		runner := model.Runner()
		n.vitals.loaded(load.Version)
		if runner.VersionMayLeave() {
			n.vitals.change(func(said *health.Vitals) { said.RunnerVersion = runner.Version })
		}
		n.counters.LoadTime.Store(int64(clock.Now() - began))
		slog.Info("loaded", "version", load.Version, "took", clock.Now()-began, "runner", runner.Version)
		if objection := model.Objection(); objection != nil {
			slog.Error("this version may give wrong verdicts, so all are marked reinspect", "version", load.Version, "error", objection)
		}
	case ctx.Err() != nil:
		return
	case errors.Is(err, modelstore.ErrDamaged) || !n.Store.Has(load.Model.Digest):
		outcome = swap.Damaged
		n.counters.Damaged.Add(1)
		slog.Warn("the model on disk is damaged, and will be fetched again", "version", load.Version, "error", err)
	default:
		outcome = swap.Failed
		n.counters.LoadFailed.Add(1)
		n.vitals.failed(health.Failure{Version: load.Version, Words: runtime.QuoteLoadError(err)})
		slog.Error("load failed", "version", load.Version, "error", err)
	}
	n.update(func(now time.Duration) {
		s := &slot{name: load.Model.Name, version: load.Version, model: model, proven: proven, moved: moved}
		if n.rules.Loaded(now, load.ID, outcome) {
			s.inputs, s.outputs = model.Tensors()
			s.objected = model.Objection() != nil
			s.files, s.variant, s.runner = load.Model.Digest, load.Variant, n.runnerOf(load.Item)
			if otherVariant := n.slots[load.Version]; otherVariant != nil {
				n.release(otherVariant)
			}
			n.slots[load.Version] = s
			n.countVotes()
			n.loaded.Set(load.ID)
			n.background.Go(func() { n.watch(s) })
		} else if err == nil {
			n.release(s)
		}
	})
}

// runnerOf returns the name of the runner that the files bring, or "". It needs n.mu.
func (n *node) runnerOf(item plan.Item) string {
	p := n.rules.Plan()
	for _, variant := range p.Variants[item.Version] {
		if variant.Name == item.Variant {
			return variant.Runner
		}
	}
	variant, _ := p.VariantOf(item.Version, n.id)
	return variant.Runner
}

// loadAndVerify checks the files after the runner has read them, since a check before would not show what it read.
// No repair can come between the two: the step that orders one also ends the load.
// A runner among the files is checked beforehand too, since damaged code can do anything.
func (n *node) loadAndVerify(ctx context.Context, load swap.Load) (runtime.Model, error) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	if !n.waitForMemory(ctx) {
		return nil, ctx.Err()
	}
	if runtime.BringsRunner(n.Store.Dir(load.Model.Digest)) {
		if err := n.Store.Verify(ctx, load.Model); err != nil {
			return nil, err
		}
	}
	own := n.compiled(load.Model.Digest)
	loading, endLoad := context.WithCancel(ctx)
	n.background.Go(func() {
		if clock.Sleep(loading, slowLoad) && errors.Is(n.Store.Verify(loading, load.Model), modelstore.ErrDamaged) {
			endLoad()
		}
	})
	began, compiles := clock.Now(), own.mustCompile()
	loaded, err := runtime.Loading{Candidate: load.Candidate, Cache: own.cache()}.Load(loading, n.Store.Dir(load.Model.Digest), n.id)
	endLoad()
	if damage := n.Store.Verify(ctx, load.Model); damage != nil && (err == nil || errors.Is(damage, modelstore.ErrDamaged)) {
		if err == nil {
			_ = loaded.Close() // the damage is the error that matters
		}
		return nil, damage
	}
	switch took := clock.Now() - began; {
	case err == nil:
		n.background.Go(func() { own.note(took, loaded.Runner(), compiles) })
	case ctx.Err() == nil:
		// What a power cut has left half written would otherwise fail every load.
		_ = os.RemoveAll(own.cache())
	}
	return loaded, err
}

// compareWithFirstLoad refuses a candidate whose scores have moved. Any other version loads, since its line may have nothing else.
func (n *node) compareWithFirstLoad(load swap.Load, model runtime.Model, doubt error) (moved bool, _ error) {
	difference := n.ownScores.check(load.Model.Digest, model, doubt)
	if difference == nil {
		return false, nil
	}
	slog.Error("a changed runner, library or driver has moved scores, so this version gives no unmarked verdict", "version", load.Version, "error", difference)
	if load.Candidate {
		_ = model.Close() // the scores are the error that matters
		return true, errScoresMoved
	}
	return true, nil
}

// waitForMemory waits until the models that were unloaded have really gone, since the next one needs their room.
func (n *node) waitForMemory(ctx context.Context) bool {
	n.mu.Lock()
	closing := slices.Clone(n.closing)
	n.mu.Unlock()
	for _, closed := range closing {
		select {
		case <-closed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// unloadAllBut needs n.mu.
func (n *node) unloadAllBut(keep []plan.Version) {
	for version, s := range n.slots {
		if !slices.Contains(keep, version) {
			delete(n.slots, version)
			n.rememberSpeed(s)
			n.release(s)
		}
	}
}

// release closes a model once it has scored its last part. It needs n.mu.
func (n *node) release(s *slot) {
	closed := make(chan struct{})
	n.closing = append(n.closing, closed)
	n.background.Go(func() {
		n.mu.Lock()
		for s.users > 0 {
			n.settled.Wait()
		}
		n.mu.Unlock()
		if err := s.model.Close(); err != nil {
			slog.Warn("unload failed", "version", s.version, "error", err)
		}
		close(closed)
		n.mu.Lock()
		defer n.mu.Unlock()
		n.closing = slices.DeleteFunc(n.closing, func(c chan struct{}) bool { return c == closed })
	})
}

// watch notices a model that dies while no part needs it, or a rollback could come to rely on it.
func (n *node) watch(s *slot) {
	if err := s.model.Wait(); err != nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.died(s, err)
		n.clearAway()
	}
}

// died notes that a model has stopped working, so that no further part goes to it. It needs n.mu.
func (n *node) died(s *slot, err error) {
	// The part that the model died on knows most about it.
	if s.death == nil || errors.Is(err, runtime.ErrMidPart) {
		s.death = err
	}
}

// clearAway tells the rules of the dead models whose parts are settled, since only those can show whether a frame was to
// blame. Two that died of one frame go together, or the node would first switch from one to the other. It needs n.mu.
func (n *node) clearAway() {
	n.settled.Broadcast()
	now, some := clock.Now(), false
	for _, s := range n.slots {
		if s.death == nil || s.users > 0 {
			continue
		}
		some = true
		n.counters.Crashes.Add(1)
		n.vitals.failed(health.Failure{Version: s.version})
		if s.excused {
			slog.Error("a frame crashed the model, which will be loaded again", "version", s.version, "error", s.death)
			n.rules.Track(s.name).Lost(s.version)
		} else {
			slog.Error("the model crashed", "version", s.version, "error", s.death)
			n.rules.Track(s.name).Crashed(now, s.version)
		}
	}
	if some {
		n.step(now)
	}
}
