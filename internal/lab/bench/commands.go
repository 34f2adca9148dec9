package bench

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// Commands times the commands, API calls and pages of an HQ with a fleet and a history. The first plant is real.
// The others are extras, which exist only as what their agents would say to HQ.
type Commands struct {
	Setup
	// Weeks is the length of the history, with one rollout a week.
	Weeks int
	Runs  int
}

// CommandsResult is what Commands measured.
type CommandsResult struct {
	Timings []Timing `json:"timings"`
	// Entries is the length of the history before the first timing.
	Entries  uint64  `json:"history_entries"`
	BackupMB float64 `json:"backup_mb"`
	// Leader is HQ's leader while the commands ran.
	Leader Usage `json:"leader"`
}

// Timing is one kind of call. A command's time is that of its whole process.
type Timing struct {
	Name string    `json:"name"`
	MS   []float64 `json:"ms"`
}

// Median returns the middle time.
func (t Timing) Median() float64 {
	sorted := slices.Sorted(slices.Values(t.MS))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// session is a lab with extras, and the timings taken on it.
type session struct {
	*rig
	CommandsResult
	operator config.Operator
	hq       *hqclient.Client
	// whole is the fleet with the extras, and roster its file.
	whole  *fleet.File
	roster string
	grown  bool
	extras []*extra
	// good is the newest version that has been rolled out.
	good   plan.Version
	sparse atomic.Bool
	// settingUp is held while the extras need not follow each epoch.
	settingUp sync.RWMutex
	// err is the first failure. No call is timed after it.
	err error
}

// Run runs the benchmark.
func (b Commands) Run(ctx context.Context) (CommandsResult, error) {
	if b.Plants < 3 || b.Weeks < 1 || b.Runs < 1 {
		return CommandsResult{}, lab.BadInput("there must be at least three plants, one week and one run")
	}
	s := &session{}
	err := s.withExtras(ctx, b.Setup, shape{}, func(ctx context.Context) error {
		if err := s.liveThrough(ctx, b.Weeks); err != nil {
			return err
		}
		return s.measure(ctx, b.Runs)
	})
	return s.CommandsResult, err
}

// withExtras runs measure on a lab of the fleet's first plant, with extras for the others.
func (s *session) withExtras(ctx context.Context, setup Setup, whole shape, measure func(context.Context) error) (err error) {
	// Each extra would log its enrolment.
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelWarn))
	s.good = lab.FirstVersion
	if s.roster, s.whole, err = setup.fleetFile(whole); err != nil {
		return err
	}
	first := setup
	first.Plants, first.Nodes, first.ShareProcesses = 1, setup.nodesIn(0, whole), whole.first == 0
	_, err = first.with(ctx, shape{}, model(lab.FirstVersion, 0), setup.Size, func(ctx context.Context, r *rig) error {
		var extras sync.WaitGroup
		defer extras.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		s.rig = r
		// The cameras share this process with the extras, and stall with them.
		r.Verdicts.Overloaded.Store(true)
		if err := s.castExtras(ctx, &extras); err != nil {
			return err
		}
		return measure(ctx)
	})
	return err
}

func (s *session) castExtras(ctx context.Context, running *sync.WaitGroup) (err error) {
	if s.operator, err = config.LoadOperator(s.OperatorConfig()); err != nil {
		return err
	}
	if s.hq, err = s.HQ(); err != nil {
		return err
	}
	firsts := map[plan.Version]fleet.ModelName{}
	for name := range s.whole.ByName() {
		firsts[lab.FirstVersionOf(name)] = name
	}
	delete(firsts, lab.FirstVersion)
	if err := s.publishAll(ctx, firsts); err != nil {
		return err
	}
	request := api.FleetRequest{File: api.File{Name: "fleet.yaml", Text: s.roster}, Initial: s.good, Initials: slices.Sorted(maps.Keys(firsts))}
	if _, err := s.hq.ApplyFleet(ctx, request); err != nil {
		return err
	}
	s.Logf("enrolling the machines of %d more plants", len(s.whole.Plants)-1)
	s.extras = make([]*extra, len(s.whole.Plants)-1)
	// Agents come first, or each would wait for half of the plants before it to call, and give all of those a new plan.
	for stage, enrol := range []func(context.Context, int) error{
		func(ctx context.Context, i int) (err error) {
			s.extras[i], err = s.newExtra(ctx, s.hq, s.operator, s.whole.Plants[i+1], &s.sparse)
			return err
		},
		func(ctx context.Context, i int) error { return s.extras[i].enrolNodes(ctx) },
	} {
		group, enrolling := errgroup.WithContext(ctx)
		group.SetLimit([...]int{250, 8}[stage]) // an agent mostly waits, and a plant's nodes come all at once
		for i := range s.extras {
			group.Go(func() error { return enrol(enrolling, i) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	for _, e := range s.extras {
		for _, agent := range e.agents {
			running.Go(func() { agent.run(ctx, s.settingUp.RLocker()) })
		}
	}
	return nil
}

func (s *session) measure(ctx context.Context, runs int) error {
	caller, err := s.hq.Caller(ctx)
	if err != nil {
		return err
	}
	s.Entries = caller.Seq
	s.Logf("timing the commands")
	s.Leader, err = leaderUsage(ctx, s.Lab, func() error {
		for n := 1; n <= runs; n++ {
			s.rolloutRound(ctx, n)
			s.adminRound(ctx, n)
			s.plantRound(ctx)
		}
		s.rollbacksBehindSnapshots(ctx)
		return s.err
	})
	if err != nil {
		return err
	}
	s.recovery(ctx)
	return s.err
}

// do runs a step that is not timed.
func (s *session) do(step func() error) {
	if s.err == nil {
		s.err = step()
	}
}

func (s *session) time(name string, step func() error) {
	start := clock.Now()
	s.do(func() error {
		if err := step(); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		i := slices.IndexFunc(s.Timings, func(t Timing) bool { return t.Name == name })
		if i < 0 {
			i, s.Timings = len(s.Timings), append(s.Timings, Timing{Name: name})
		}
		s.Timings[i].MS = append(s.Timings[i].MS, milliseconds(clock.Now()-start))
		return nil
	})
}

// command times kestrel with the words of name, in which each word in capitals stands for the next of the values.
func (s *session) command(ctx context.Context, name string, values ...any) {
	args := strings.Fields(name)
	for i, arg := range args {
		if arg[0] >= 'A' && arg[0] <= 'Z' {
			args[i], values = fmt.Sprint(values[0]), values[1:]
		}
	}
	s.time(name, func() error {
		_, err := s.Run(ctx, args...)
		return err
	})
}

// settle waits until HQ has heard every node at the newest epoch, so that the next call meets a whole fleet at ease.
func (s *session) settle(ctx context.Context) {
	s.do(func() error { return s.AwaitWhole(ctx) })
	clock.Sleep(ctx, 2*retryPause)
}

// file writes a file for a command to read, and returns its path.
func (s *session) file(name, text string) string {
	path := filepath.Join(s.dir, name)
	s.do(func() error { return os.WriteFile(path, []byte(text), 0o644) })
	return path
}
