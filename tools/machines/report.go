package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// results is what one host has seen, or all of them. Times are on the shared clock.
type results struct {
	// The operator gives the size of the fleet, and each round's command.
	Plants, Nodes int
	Commands      []commandResult

	mu   sync.Mutex
	Seen []plantResult

	Timelines []*timeline
}

type commandResult struct {
	Round   int
	Case    string
	Version plan.Version
	// Started is when the rollout's command began. The others are the rollback's.
	Started, Due, Began, Took time.Duration
	Exit                      int
	Error                     string
	// Allowed began the rollout, and Epoch withdrew the version. Each is zero if the operator did not learn it.
	Allowed, Epoch plan.Epoch
	// Wave is the one that the rollout reached, out of Waves.
	Wave, Waves int
	History     []event
	// Load is the runtime's own time for the fallback.
	Load time.Duration
}

// event is an entry of HQ's history. At counts from the start of its round, by the leader's own clock.
type event struct {
	At      time.Duration
	Summary string
}

type plantResult struct {
	ID                    fleet.PlantID
	RoundTrip             time.Duration
	Rounds                []plantRound
	Parts, Late, Unjudged int64
	Checked, Labels       int64
	P50, P99              time.Duration
	Breach                string
}

type plantRound struct {
	// Serving counts the nodes whose last verdict before the command was the bad version's.
	Serving int
	LastBad time.Duration
	// The bad version's stamps had epochs from FirstEpoch to BadEpoch.
	FirstEpoch, BadEpoch plan.Epoch
	// These concern the whole round. Gap is a line's longest time without a verdict in time.
	Stalls int
	Gap    time.Duration
	// These concern the parts that were due while the round was watched. Pause is a line's longest time without a verdict.
	Parts, Late, Unjudged int
	Pause                 time.Duration
}

func (r *results) addPlant(p plantResult) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Seen = append(r.Seen, p)
}

func readResults(paths []string) (*results, error) {
	all := &results{}
	for _, path := range paths {
		var one results
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &one)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all.Plants, all.Nodes = all.Plants+one.Plants, all.Nodes+one.Nodes
		all.Commands, all.Seen = append(all.Commands, one.Commands...), append(all.Seen, one.Seen...)
		all.Timelines = append(all.Timelines, one.Timelines...)
	}
	otherRun := func(p plantResult) bool { return len(p.Rounds) != len(all.Commands) }
	if len(all.Commands) == 0 || len(all.Seen) != all.Plants || slices.ContainsFunc(all.Seen, otherRun) {
		return nil, errors.New("give the results of one run: the operator's, and those of each plant's first host")
	}
	return all, nil
}

// round sums one round up over all plants.
func (r *results) round(i int) (sum plantRound) {
	for _, p := range r.Seen {
		one := p.Rounds[i]
		sum.Serving, sum.Parts = sum.Serving+one.Serving, sum.Parts+one.Parts
		sum.Late, sum.Unjudged = sum.Late+one.Late, sum.Unjudged+one.Unjudged
		sum.LastBad, sum.BadEpoch, sum.Pause = max(sum.LastBad, one.LastBad), max(sum.BadEpoch, one.BadEpoch), max(sum.Pause, one.Pause)
		sum.FirstEpoch, sum.Stalls, sum.Gap = earlier(sum.FirstEpoch, one.FirstEpoch), sum.Stalls+one.Stalls, max(sum.Gap, one.Gap)
	}
	return sum
}

// report prints every round, and fails if any of them gives no fair figure.
func report(w io.Writer, paths []string) error {
	all, err := readResults(paths)
	if err != nil {
		return err
	}
	var faults []error
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "round\tcase\tlast bad ms\tmedian plant\tcommand ms\texit\tload ms\tparts\tlate\tunjudged\tlongest pause ms\tstalls in the round\tlongest gap ms\t")
	for i, c := range all.Commands {
		sum := all.round(i)
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t\n", c.Round, c.Case, ms(sum.LastBad-c.Began), ms(all.medianLastBad(i)-c.Began),
			ms(c.Took), c.Exit, ms(c.Load), sum.Parts, sum.Late, sum.Unjudged, ms(sum.Pause), sum.Stalls, ms(sum.Gap))
		if err := all.judge(c, sum); err != nil {
			faults = append(faults, fmt.Errorf("round %d: %w", c.Round, err))
		}
	}
	faults = append(faults, table.Flush())
	for _, c := range all.Commands {
		for _, e := range c.History {
			fmt.Fprintf(w, "round %d, %s: %s\n", c.Round, e.At.Round(time.Second/10), e.Summary)
		}
	}
	var total plantResult
	var typical, slowest []time.Duration
	for _, p := range all.Seen {
		typical, slowest = append(typical, p.P50), append(slowest, p.P99)
		total.Parts, total.Late, total.Unjudged = total.Parts+p.Parts, total.Late+p.Late, total.Unjudged+p.Unjudged
		total.Checked, total.Labels = total.Checked+p.Checked, total.Labels+p.Labels
		total.RoundTrip = max(total.RoundTrip, p.RoundTrip)
		if p.Breach != "" {
			faults = append(faults, fmt.Errorf("%s: %s", p.ID, p.Breach))
		}
	}
	fmt.Fprintf(w, "%d nodes in %d plants, at most %d ms there and back. Rollouts included, %d of %d parts were late and %d unjudged.\n",
		all.Nodes, all.Plants, ms(total.RoundTrip), total.Late, total.Parts, total.Unjudged)
	fmt.Fprintf(w, "%d verdicts were checked, and agents took %d labels.\n", total.Checked, total.Labels)
	fmt.Fprintf(w, "The typical verdict took %s in the median plant. The slowest 1%% took over %s there, and over %s in the worst plant.\n",
		median(typical).Round(10*time.Microsecond), median(slowest).Round(10*time.Microsecond), slices.Max(slowest).Round(10*time.Microsecond))
	if total.Unjudged > 0 {
		faults = append(faults, fmt.Errorf("%d parts went unjudged", total.Unjudged))
	}
	return errors.Join(faults...)
}

func (r *results) medianLastBad(i int) time.Duration {
	var times []time.Duration
	for _, p := range r.Seen {
		times = append(times, p.Rounds[i].LastBad)
	}
	return median(times)
}

func median(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2]
}

// judge returns why a round gives no fair figure, or nil. Wrong stamps come first, so that no lesser fault hides them.
func (r *results) judge(c commandResult, sum plantRound) error {
	const unsaved = 3
	switch {
	case c.Epoch != 0 && sum.BadEpoch >= c.Epoch:
		return fmt.Errorf("the bad version was stamped with epoch %d, though epoch %d withdrew it", sum.BadEpoch, c.Epoch)
	case sum.FirstEpoch != 0 && sum.FirstEpoch < c.Allowed:
		return fmt.Errorf("the bad version was stamped with epoch %d, though only epoch %d allowed it", sum.FirstEpoch, c.Allowed)
	case c.Began-c.Due > firewallLead:
		return fmt.Errorf("the command began %d ms late", ms(c.Began-c.Due))
	case c.Error != "" && (c.Case != minority || c.Exit != unsaved):
		return errors.New(c.Error)
	case c.Error == "" && c.Case == minority:
		return errors.New("HQ still had a majority")
	case c.Wave < c.Waves:
		return fmt.Errorf("the rollout reached only wave %d of %d", c.Wave, c.Waves)
	case sum.Serving < r.Nodes:
		return fmt.Errorf("only %d nodes served the bad version before the command", sum.Serving)
	case sum.Unjudged > 0 || sum.Stalls > 0:
		return errors.New("a line stalled")
	case c.Case == drop && sum.LastBad-c.Began > caseTimes[drop].watch-time.Second:
		return errors.New("the version still served when the drop ended")
	}
	return nil
}

// earlier returns the lower of two epochs, where zero stands for none.
func earlier(a, b plan.Epoch) plan.Epoch { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func ms(d time.Duration) int64 { return d.Round(time.Millisecond).Milliseconds() }
