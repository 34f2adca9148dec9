package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

const (
	// pageEvery is as in a browser, and scrapeEvery three times as often as is usual.
	pageEvery   = time.Second
	scrapeEvery = 5 * time.Second
	// waveTime is how long each wave runs before it is told to pass.
	waveTime = 2 * time.Second
)

var partHash = regexp.MustCompile(`data-hash="([^"]+)"`)

// Leader measures HQ's leader while one version goes through the default waves, is watched, and is rolled back.
// All the while the leader serves the fleet's page and its metrics. The first plant is real and has one node, and the others are extras.
type Leader struct {
	Setup
	// Hold is how long the fleet stays at rest, in the last wave, and under watch.
	Hold time.Duration
	// Runs is how many versions go through all that, on one lab.
	Runs int
	// Names is how many model names there are besides the default, and Rollouts how many other rollouts run meanwhile.
	Names, Rollouts int
}

// LeaderResult is what Leader measured in one run.
type LeaderResult struct {
	Phases []Phase `json:"phases"`
	// These count from the start of 'kestrel rollback': until every extra had an order or a plan that stops the version,
	// until each had the plan, and until --wait returned.
	StoppedMS   float64 `json:"stopped_ms"`
	WithdrawnMS float64 `json:"withdrawn_ms"`
	ConfirmedMS float64 `json:"confirmed_ms"`
	// StatusMS is the median time of 'kestrel status' in the last wave.
	StatusMS float64 `json:"status_ms"`
}

// Phase is what the leader took during one part of the benchmark.
type Phase struct {
	Name   string `json:"name"`
	Leader Usage  `json:"leader"`
}

// leaderRun is the passage of one version.
type leaderRun struct {
	*session
	LeaderResult
	hold    time.Duration
	shipped plan.Version
	// size is the number of nodes in the whole fleet.
	size int
	// except has the real plant, and the lines that other rollouts of the default name have.
	except []string
}

// Run runs the benchmark.
func (b Leader) Run(ctx context.Context) (results []LeaderResult, err error) {
	if b.Plants < 3 || b.Runs < 1 {
		return nil, lab.BadInput("there must be at least three plants and one run")
	}
	if b.Names < 0 || b.Rollouts < 0 {
		return nil, lab.BadInput("the numbers of names and rollouts cannot be negative")
	}
	s := &session{}
	err = s.withExtras(ctx, b.Setup, shape{first: 1, names: b.Names}, func(ctx context.Context) error {
		b.Logf("starting %d other rollouts", b.Rollouts)
		except, err := s.startSides(ctx, b.Rollouts)
		if err != nil {
			return err
		}
		except = append(except, string(s.whole.Plants[0].ID))
		for run := range b.Runs {
			r := &leaderRun{session: s, hold: b.Hold, size: b.Nodes, except: except, shipped: plan.Version(fmt.Sprintf("v%d", run+2))}
			if err := r.measure(ctx); err != nil {
				return err
			}
			results = append(results, r.LeaderResult)
		}
		return nil
	})
	return results, err
}

func (r *leaderRun) measure(ctx context.Context) error {
	if err := errors.Join(r.publishAll(ctx, map[plan.Version]fleet.ModelName{r.shipped: ""}), r.AwaitWhole(ctx)); err != nil {
		return err
	}
	browser, site, err := r.signIn(ctx)
	if err != nil {
		return err
	}
	defer browser.CloseIdleConnections()
	for _, phase := range []struct {
		name string
		work func(context.Context) error
		// check looks at HQ's answers once the phase has been measured. It must pass within a minute.
		check func(context.Context) error
	}{
		{"at rest", r.stay, r.serving(lab.FirstVersion)},
		{"through the waves", r.rollOut, r.countsArrive},
		{"promoted and watched", r.promote, r.serving(r.shipped)},
		{"rolled back", r.rollBack, r.serving(lab.FirstVersion)},
	} {
		r.Logf("measuring: %s", phase.name)
		usage, err := leaderUsage(ctx, r.Lab, func() error { return r.observed(ctx, browser, site, phase.work) })
		if err == nil {
			err = lab.Await(ctx, time.Minute, phase.check)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
		r.Phases = append(r.Phases, Phase{phase.name, usage})
	}
	return nil
}

// observed does the work while the fleet's page is open and the metrics are scraped.
func (r *leaderRun) observed(ctx context.Context, browser *http.Client, site string, work func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	working, finish := context.WithCancel(ctx)
	for path, pause := range map[string]time.Duration{"/": pageEvery, "/metrics": scrapeEvery} {
		group.Go(func() error {
			var have []string
			for ok := true; ok; ok = clock.Sleep(working, pause) {
				// A page's script names the parts that it has, and is sent only the others.
				body, err := r.load(ctx, browser, http.MethodGet, site+path, nil, http.Header{"Kestrel-Have": {strings.Join(have, " ")}})
				if err != nil {
					return fmt.Errorf("GET %s: %w", path, err)
				}
				have = nil
				for _, part := range partHash.FindAllSubmatch(body, -1) {
					have = append(have, string(part[1]))
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		defer finish()
		return work(ctx)
	})
	return group.Wait()
}

func (r *leaderRun) stay(ctx context.Context) error {
	clock.Sleep(ctx, r.hold)
	return ctx.Err()
}

// rollOut takes the version to its last wave, and stays there. The real plant stays out of it.
func (r *leaderRun) rollOut(ctx context.Context) error {
	text := fmt.Sprintf("version: %s\nexcept: [%s]\ngate: {min_soak: 24h}\n", r.shipped, strings.Join(r.except, ", "))
	if _, err := r.hq.Start(ctx, api.File{Name: "rollout.yaml", Text: text}, api.Options{}); err != nil {
		return err
	}
	view, err := r.hq.Rollout(ctx, r.shipped)
	for err == nil && view.Wave < len(view.Waves) {
		clock.Sleep(ctx, waveTime)
		view, err = r.pass(ctx, view.Wave)
	}
	return errors.Join(err, r.stay(ctx))
}

// pass waives the wave's soak, and follows the rollout as a waiting operator does until it has left that wave.
func (r *leaderRun) pass(ctx context.Context, wave int) (view api.RolloutStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if _, err := r.hq.Steer(ctx, hqclient.Advance, r.shipped, api.Options{Reason: why}); err != nil {
		return view, err
	}
	for next, err := range r.hq.WatchRollout(ctx, r.shipped) {
		if err != nil {
			continue
		}
		if view = next; view.Wave > wave || view.State == api.Done {
			return view, nil
		}
	}
	return view, fmt.Errorf("%s stays in wave %d: %s", r.shipped, wave, view.Reason)
}

func (r *leaderRun) promote(ctx context.Context) error {
	view, err := r.hq.Rollout(ctx, r.shipped)
	if err == nil {
		_, err = r.pass(ctx, view.Wave)
	}
	return errors.Join(err, r.stay(ctx))
}

func (r *leaderRun) rollBack(ctx context.Context) error {
	start := clock.Now()
	if _, err := r.Run(ctx, "rollback", string(r.shipped), "--wait", "--reason", why); err != nil {
		return err
	}
	r.ConfirmedMS = milliseconds(clock.Now() - start)
	for i, e := range r.extras {
		stopped, withdrawn, ok := e.heard(r.shipped)
		if !ok {
			return fmt.Errorf("rollback --wait has returned, and %s has no plan that withdraws %s", r.whole.Plants[i+1].ID, r.shipped)
		}
		r.StoppedMS, r.WithdrawnMS = max(r.StoppedMS, milliseconds(stopped-start)), max(r.WithdrawnMS, milliseconds(withdrawn-start))
	}
	// The confirmations are still to be saved.
	clock.Sleep(ctx, waveTime)
	return nil
}

// serving returns a check that HQ sees every node as current, and those of the extras on the version.
func (r *leaderRun) serving(v plan.Version) func(context.Context) error {
	return func(ctx context.Context) error {
		view, err := r.hq.Status(ctx, fleet.Everything)
		if err != nil {
			return err
		}
		if len(view.Nodes) != r.size {
			return fmt.Errorf("HQ shows %d nodes of %d", len(view.Nodes), r.size)
		}
		except := r.excepted()
		for _, n := range view.Nodes {
			if n.State != health.Current || !slices.Contains(n.Versions(), v) && !except.CoversNode(n.ID) {
				return fmt.Errorf("HQ sees %s as %s on %q, and it is current on %s: %s", n.ID, n.State, n.Version, v, n.Reason)
			}
		}
		return nil
	}
}

// countsArrive checks that nothing blocks the last wave, and that its evidence has the labels of every extra's every line.
func (r *leaderRun) countsArrive(ctx context.Context) error {
	e, err := r.hq.Explain(ctx, r.shipped)
	if err != nil {
		return err
	}
	if e.Blocked > 0 || e.Evidence == nil {
		return fmt.Errorf("the last wave is held up: %s", e.Reason)
	}
	defects := map[fleet.Scope]int64{}
	for _, line := range e.Evidence.Lines {
		defects[line.Scope] = line.LabelledDefects
	}
	sent, except := betterCounts.Total().Defective, r.excepted()
	for _, p := range r.whole.Plants[1:] {
		for _, line := range p.Lines {
			// A line has sent so many in each wave, and those of earlier waves may count on.
			if have := defects[fleet.Scope(line.ID)]; have == 0 && !except.CoversLine(line.ID) || have%sent != 0 {
				return fmt.Errorf("HQ has %d labelled defects from %s, which has sent %d in each wave", have, line.ID, sent)
			}
		}
	}
	return r.timeStatus(ctx)
}

// timeStatus also checks that no rollout waits for a node.
func (r *leaderRun) timeStatus(ctx context.Context) error {
	view, err := r.hq.Status(ctx, fleet.Everything)
	if err != nil {
		return err
	}
	for _, other := range view.Rollouts {
		if other.Blocked > 0 {
			return fmt.Errorf("%s is held up: %s", other.Version, other.Reason)
		}
	}
	var status Timing
	for range 5 {
		start := clock.Now()
		if _, err := r.Run(ctx, "status"); err != nil {
			return err
		}
		status.MS = append(status.MS, milliseconds(clock.Now()-start))
	}
	r.StatusMS = status.Median()
	return nil
}

func (r *leaderRun) excepted() fleet.Scopes {
	except := fleet.Scopes{}
	for _, scope := range r.except {
		except[fleet.Scope(scope)] = true
	}
	return except
}
