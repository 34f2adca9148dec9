// Package gatebench measures how often and how soon the production gate decides rightly. It feeds the gate's counters,
// watches and decisions with simulated parts and labels, and runs a threshold gate on the same labels.
package gatebench

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// Options sizes a benchmark. The results depend on the seed and the runs, and not on the workers.
type Options struct {
	Seed    uint64
	Runs    int
	Workers int
	// Match keeps only the cases whose name holds it.
	Match string
	// Calibrated puts models that are fitted to real ones in the place of the ideal ones, for which the targets were set.
	Calibrated bool
}

// Result is one figure for one case.
type Result struct {
	Case   string `json:"case"`
	Figure string `json:"figure"`
	Unit   string `json:"unit,omitempty"`
	// Paired is the production gate's figure, and Threshold the threshold gate's. Either is nil if it has none.
	Paired    *float64 `json:"paired"`
	Threshold *float64 `json:"threshold"`
	// Target is the most that Paired should be, if the case has a target.
	Target *float64 `json:"target,omitempty"`
	Missed bool     `json:"missed,omitempty"`
}

// Run simulates the cases in turn, and calls done with each result.
func Run(ctx context.Context, o Options, done func(Result)) error {
	trials := map[*scenario][]trial{}
	for _, r := range slices.Concat(realisticRows(), holdRows(), uniformRows()) {
		if !strings.Contains(r.name, o.Match) {
			continue
		}
		if o.Calibrated {
			r.scenario.calibrated, r.target = true, noTarget
		}
		if trials[r.scenario] == nil {
			all, err := simulate(ctx, r, o)
			if err != nil {
				return err
			}
			trials[r.scenario] = all
		}
		done(r.result(trials[r.scenario]))
	}
	return nil
}

func simulate(ctx context.Context, r row, o Options) ([]trial, error) {
	trials := make([]trial, o.Runs)
	stream := uint64(crc32.ChecksumIEEE([]byte(r.name))) << 32
	var group errgroup.Group
	group.SetLimit(o.Workers)
	for i := 0; i < o.Runs && ctx.Err() == nil; i++ {
		group.Go(func() error {
			trials[i] = r.scenario.trial(newWorld(r.scenario, rand.New(rand.NewPCG(o.Seed, stream+uint64(i)))))
			return nil
		})
	}
	_ = group.Wait() // A trial cannot fail.
	return trials, ctx.Err()
}

func (r row) result(trials []trial) Result {
	var paired, threshold []ending
	for _, t := range trials {
		paired, threshold = append(paired, t.paired), append(threshold, t.threshold)
	}
	result := Result{Case: r.name, Figure: r.figure.name, Unit: r.figure.unit}
	if v, ok := r.figure.of(paired); ok {
		result.Paired = &v
	}
	if v, ok := r.figure.of(threshold); ok && !r.figure.ownOnly && !r.scenario.realistic {
		result.Threshold = &v
	}
	if r.target != noTarget {
		result.Target = &r.target
		result.Missed = result.Paired == nil || *result.Paired > r.target
	}
	return result
}
