package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/modelstore"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

const (
	goodRecall = 0.97
	badRecall  = 0.4
	// readPace bounds how exactly the record dates the changes that HQ makes by itself.
	readPace = 200 * time.Millisecond
	gateText = "gate: {min_soak: 1s, min_labelled_defects: 10, max_recall_drop: 0.3, min_recall: 0.6, max_false_reject_rate: 0.3, max_late_fraction: off}\n"
)

// desk is where the operators make their calls. Each is recorded.
type desk struct {
	*run
	hq *hqclient.Client
	// stormy lets the operators do what ends or holds up a rollout.
	stormy atomic.Bool
	// holding keeps them from all that would move or end a rollout.
	holding atomic.Bool
	// lanCap has their fleet files cap p01's LAN.
	lanCap atomic.Bool
	calls  atomic.Int64
	// whole is when the fleet was last seen to be whole.
	whole atomic.Int64
	// epoch is the one that was read last.
	epoch atomic.Uint64

	shelf    sync.Mutex
	releases map[fleet.ModelName][]release
}

// release is a version that the operators know of. It may not have been published yet.
type release struct {
	check.Release
	upload *modelstore.Upload
}

func newDesk(r *run) (*desk, error) {
	hq, err := r.lab.HQ()
	return &desk{run: r, hq: hq, releases: map[fleet.ModelName][]release{}}, err
}

// newRelease writes a model name's next version, and removes the files of one that nobody will publish any more.
func (d *desk) newRelease(random *rand.Rand, of fleet.ModelName, recall float64, overrides []runtime.Override) (release, error) {
	canary := pick(random, canaries)
	waves := []check.Wave{{On: canary, Shadow: true}, {On: canary}, {On: "p01"}, {On: fleet.Everything, FallbackKeepers: oddLine}}
	if of != "" {
		waves = productWaves(random)
	}
	return d.newReleaseOf(modelSize, of, recall, overrides, waves[random.IntN(len(waves)):])
}

// newReleaseOf is newRelease with a given size and waves.
func (d *desk) newReleaseOf(size int64, of fleet.ModelName, recall float64, overrides []runtime.Override, waves []check.Wave) (release, error) {
	d.shelf.Lock()
	defer d.shelf.Unlock()
	name := func(i int) string { return string(lab.VersionOf(of, i+2)) }
	folder := func(i int) string { return filepath.Join(d.lab.Dir(), "releases", name(i)) }
	i := len(d.releases[of])
	next := release{Release: check.Release{
		Version: plan.Version(name(i)), Name: of, Time: clock.Now(), Model: model(name(i), recall), Waves: waves,
	}}
	next.Model.Overrides = append(next.Model.Overrides, overrides...)
	if size == modelSize { // an act that times a transfer counts on one copy
		next.Model.Variants = variantsOf(i)
	}
	err := errors.Join(os.RemoveAll(folder(i-10)), runtime.WriteSim(folder(i), next.Model, size))
	if err == nil {
		next.upload, err = modelstore.Scan(folder(i))
	}
	if err != nil {
		return next, err
	}
	d.record.add(check.Event{Release: &next.Release})
	d.releases[of] = append(d.releases[of], next)
	return next, nil
}

// recent returns one of a name's two newest versions. Nobody touches an older one, so every line keeps a good version.
func (d *desk) recent(random *rand.Rand, of fleet.ModelName) (release, bool) {
	d.shelf.Lock()
	defer d.shelf.Unlock()
	i := len(d.releases[of]) - 1 - random.IntN(4)/3
	if i < 0 {
		return release{}, false
	}
	return d.releases[of][i], true
}

func (d *desk) begin(action api.Action, v plan.Version) check.Call {
	return check.Call{ID: fmt.Sprintf("call %d", d.calls.Add(1)), Action: action, Version: v, Sent: clock.Now()}
}

func (d *desk) finish(c check.Call, err error, unknown bool) check.Call {
	if c.Received = clock.Now(); err != nil {
		if c.Outcome, c.Text = check.Refused, err.Error(); unknown {
			c.Outcome = check.Unknown
		}
	}
	if c.Outcome == check.Changed && c.Action != check.LocalRollback {
		c.Logs = d.searchLogs(c.ID)
		c.Searched = clock.Now()
	}
	d.record.add(check.Event{Call: &c})
	return c
}

// change makes one change at HQ. A guarded one expects the epoch that was read last.
func (d *desk) change(ctx context.Context, action api.Action, r release, guarded bool) check.Call {
	c := d.begin(action, r.Version)
	if guarded {
		c.Expect = new(plan.Epoch(d.epoch.Load()))
	}
	options := api.Options{Reason: c.ID, Expect: c.Expect}
	var result api.Result
	var err error
	switch action {
	case api.ActionPublish:
		result, err = d.hq.PublishAs(ctx, r.Version, r.upload, api.PublishRequest{Options: options, Model: plan.Model{Name: r.Name}}, nil)
	case api.ActionStart:
		result, err = d.hq.Start(ctx, api.File{Name: "rollout.yaml", Text: rolloutText(r.Release)}, options)
	case api.ActionRollback:
		result, err = d.hq.Rollback(ctx, r.Version, "", options)
	case api.ActionApplyFleet:
		c.Version = ""
		text := retagged(fleetText(replicasFor(d.Seed), 7+int(d.calls.Load()%3)), int(d.calls.Load()/3))
		if d.lanCap.Load() {
			text = strings.Replace(text, "id: p01\n", "id: p01\n    lan_cap: "+treeLANCap+"\n", 1)
		}
		result, err = d.hq.ApplyFleet(ctx, api.FleetRequest{Options: options, ShortenRetention: true, File: api.File{Name: "fleet.yaml", Text: text}})
	default:
		result, err = d.hq.Steer(ctx, hqclient.Verb(action), r.Version, options)
	}
	return d.finishChange(c, result, err)
}

func (d *desk) finishChange(c check.Call, result api.Result, err error) check.Call {
	c.Outcome, c.Epoch, c.Text, c.Suspended = check.Unchanged, result.Epoch, result.Summary, suspends(err)
	if result.Changed {
		c.Outcome = check.Changed
	}
	return d.finish(c, err, errors.Is(err, hqclient.ErrOutcomeUnknown))
}

func rolloutText(r check.Release) string {
	text := fmt.Sprintf("version: %s\n%swaves:\n", r.Version, gateText)
	for _, w := range r.Waves {
		require := ""
		switch {
		case w.FallbackKeepers == oddLine:
			require = ", require: " + ordinaryLines
		case w.FallbackKeepers != "":
			require = ", require: " + sureCells
		case w.Awaits != "":
			require = fmt.Sprintf(", require: [%s]", w.Awaits)
		}
		text += fmt.Sprintf("  - {on: [%q], shadow: %t%s}\n", w.On, w.Shadow, require)
	}
	return text
}

func (d *desk) localRollback(ctx context.Context, plant fleet.PlantID, v plan.Version) {
	const exitBadInput = 2
	c := d.begin(check.LocalRollback, v)
	c.Plant, c.Outcome = plant, check.Changed
	_, err := d.lab.Run(ctx, "plant", "rollback", string(v), "--reason", c.ID, "--config", d.lab.PlantConfig(plant))
	exit, ran := errors.AsType[*exec.ExitError](err)
	d.finish(c, err, !ran || exit.ExitCode() != exitBadInput)
}

// read keeps reading the newest entry of the history.
func (d *desk) read(ctx context.Context) error {
	for clock.Sleep(ctx, readPace) {
		c := d.begin(check.Read, "")
		page, err := d.hq.History(ctx, api.HistoryQuery{Limit: 1})
		if c.Outcome = check.Unchanged; len(page) > 0 {
			c.Seq, c.Epoch, c.Text = page[0].Seq, page[0].Epoch, page[0].Summary
			d.epoch.Store(uint64(c.Epoch))
		}
		d.finish(c, err, false)
	}
	return nil
}

// insist repeats a change until HQ has taken it.
func (d *desk) insist(ctx context.Context, action api.Action, r release) error {
	return lab.Await(ctx, patience, func(ctx context.Context) error {
		if c := d.change(ctx, action, r, false); c.Outcome == check.Refused || c.Outcome == check.Unknown {
			return fmt.Errorf("%s %s: %s", action, r.Version, c.Text)
		}
		return nil
	})
}
