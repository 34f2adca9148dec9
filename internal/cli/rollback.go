package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

const (
	// rollbackLull is how long nothing must have confirmed before the stragglers are worth naming.
	rollbackLull = 500 * time.Millisecond
	// leastRollbackTime is what HQ gets to save a rollback and say whom it awaits, however short the wait for the nodes is.
	leastRollbackTime = 5 * time.Second
	// shownStragglers limits a live view. The final report names all.
	shownStragglers = 10
)

func (a *app) rollbackCommand() *cobra.Command {
	var to versionFlag
	var wait, withoutFallback, dryRun bool
	cmd := &cobra.Command{
		Use:   "rollback VERSION...",
		Short: "Withdraw versions everywhere, for ever",
		Long: `Withdraws VERSION, the bad one. Each line returns to its newest good version, and a plant that is cut off does so on its return.
It cannot be undone: to go back to v1, roll back v2. Other names for the same files are withdrawn with it.
It is refused if none of its lines has another good version, unless --to or --without-fallback is given.
With --to it lists the version that each line will serve, and exits 1 if a line leaves VERSION and does not get that one.
One that has passed no gate goes only to lines with no good version left.
Repeating a rollback changes nothing, so it is also the way to see how far one has come.

Several versions go back as one change: name them, or select all that were published with some metadata, or both.
Each line takes its newest good version outside the set, and none inside it on the way. The set is refused only if none of
its lines has such a version. --to goes with one version.

Each replica that gets a plain rollback suspends the version at once, so lines leave it even while HQ has no majority.
The command then exits 3 and names the plants that obey, and HQ decides the rollback once it has a majority again.

With --wait it exits 0 once every node has confirmed, 1 if a line cannot leave the version yet, and 3 at the timeout.
It names the nodes that it takes to be off because they are in maintenance or retired.`,
		Example: `  kestrel rollback v2 --reason "misses cracks on p03" --wait
  kestrel rollback v2 --to v1
  kestrel rollback v41 v42 gear-7 --wait
  kestrel rollback --meta backbone=vit-3 --dry-run`,
	}
	meta := cmd.Flags().StringArray("meta", nil, "also withdraw every version that was published with this `KEY=VALUE`; if repeated, with all of them")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "say what each line would do, and change nothing")
	cmd.Flags().Var(&to, "to", "the version to return to, instead of each line's newest good one")
	cmd.Flags().BoolVar(&withoutFallback, "without-fallback", false, "go ahead even if none of its lines has another good version")
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until every node has confirmed, and name those that have not")
	withTimeout := timeoutFlag(cmd, plan.RollbackPromise)
	options := changeFlags(cmd, false)
	cmd.Args = versionsToRollBack(cmd, meta)
	cmd.MarkFlagsMutuallyExclusive("dry-run", "wait")
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) (err error) {
		set := api.RollbackSet{WithoutFallback: withoutFallback}
		if set.Versions, err = parseVersions(args); err != nil {
			return err
		}
		if set.Meta, err = parseMetadata(*meta); err != nil {
			return err
		}
		several := len(set.Versions) > 1 || len(set.Meta) > 0
		if several && to.Version != "" {
			return badInput(errors.New("--to goes with one version. Roll the set back first, and then repeat the rollback of one version with --to"))
		}
		waiting, cancel := withTimeout(ctx)
		defer cancel()
		if deadline, limited := waiting.Deadline(); wait && limited && time.Until(deadline) < leastRollbackTime {
			ctx, cancel = context.WithTimeout(ctx, leastRollbackTime)
			defer cancel()
		} else {
			ctx = waiting
		}
		if dryRun {
			return a.previewRollback(ctx, hq, set, to.Version)
		}
		if several {
			return a.rollBackSet(ctx, waiting, hq, api.RollbackSetRequest{Options: options(), RollbackSet: set}, wait)
		}
		v := set.Versions[0]
		result, err := hq.RollbackAs(ctx, v, api.RollbackRequest{Options: options(), To: to.Version, WithoutFallback: withoutFallback})
		if advice := adviseWithoutMajority(err, string(v)); advice != nil {
			return advice
		}
		if err != nil || !wait {
			err = a.showChange(result, err)
		} else {
			err = a.awaitRollback(ctx, waiting, hq, v, result)
		}
		if err == nil && len(result.LeftOut) > 0 {
			return exitWith(exitFailed, fmt.Errorf("%s is rolled back, but %s will not serve %s", v, prose.Some(result.LeftOut), to.Version))
		}
		return err
	})
	return cmd
}

// adviseWithoutMajority returns nil unless the rollback of the versions has failed for want of a majority.
func adviseWithoutMajority(err error, versions string) error {
	if !errors.Is(err, hqclient.ErrUnavailable) && !errors.Is(err, hqclient.ErrOutcomeUnknown) {
		return nil
	}
	return fmt.Errorf("%w\nIn a plant that has not obeyed, run 'kestrel plant rollback %s'. "+
		"If the missing replicas will not come back, see 'kestrel hq force-start'", err, versions)
}

// rollbackReport is the result of rollback --wait. Its times count from the start of the command.
type rollbackReport struct {
	api.RollbackStatus
	Changed bool `json:"changed"`
	// Summary and Details are HQ's answer, which says what each line will serve after --to.
	Summary string   `json:"summary"`
	Details []string `json:"details,omitempty"`
	// LeftOut is as in api.Result.
	LeftOut []fleet.Scope `json:"left_out,omitempty"`
	// Saved is when HQ acknowledged the rollback, and Took when the last of the confirmed nodes was heard to confirm it.
	Saved float64 `json:"saved_s"`
	Took  float64 `json:"took_s"`
}

// awaitRollback follows the rollback until waiting ends. If HQ has said nothing by then, it has until ctx ends.
func (a *app) awaitRollback(ctx, waiting context.Context, hq *hqclient.Client, v plan.Version, result api.Result) error {
	w := &rollbackWait{started: a.started}
	w.Version, w.Epoch, w.Changed, w.Saved = v, result.Epoch, result.Changed, w.elapsed()
	w.Summary, w.Details, w.LeftOut = result.Summary, result.Details, result.LeftOut
	if !a.wantsJSON() {
		// Shown before the wait, so that whoever interrupts it knows that the rollback stands.
		if err := a.showChange(result, nil); err != nil {
			return err
		}
	}
	last, err := follow(a.stderr, hq.WatchRollback(waiting, v), w, w.observe)
	if last == nil {
		if r, failure := hq.RollbackProgress(ctx, v); failure == nil {
			last = &r
			if w.observe(r) {
				err = nil
			}
		}
	}
	if last == nil {
		return outcomeUnknown(fmt.Errorf("HQ has saved the rollback, but could not say how far it has come: %w", err))
	}
	if err := a.show(w.rollbackReport, w.drawReport); err != nil {
		return err
	}
	switch {
	case len(last.Refused) > 0:
		return exitWith(exitFailed, fmt.Errorf("%s cannot leave %s yet. %s", prose.Count(len(last.Refused), "line"), v, words.WaysOut))
	case err != nil:
		return outcomeUnknown(fmt.Errorf("the rollback stands, and the nodes that have not confirmed will obey it when they hear of it: %w", err))
	}
	return nil
}

// rollbackWait follows one rollback.
type rollbackWait struct {
	rollbackReport
	started time.Time
	// slow says that there has been a lull. A rollback without one is over before a log of its stragglers could be read.
	slow bool
}

func (w *rollbackWait) elapsed() float64 { return time.Since(w.started).Seconds() }

// observe takes in HQ's latest view, and reports whether there is nothing more to wait for.
func (w *rollbackWait) observe(r api.RollbackStatus) bool {
	if r.Confirmed > w.Confirmed || w.Took == 0 {
		w.Took = w.elapsed()
	}
	w.RollbackStatus = r
	return nothingToAwait(r)
}

func nothingToAwait(r api.RollbackStatus) bool {
	return r.Done || len(r.Refused) > 0 && len(r.Waiting) == 0
}

func (w *rollbackWait) confirmed() string {
	if w.Confirmed == 0 {
		return fmt.Sprintf("0 of %s confirmed", prose.Count(w.Nodes, "node"))
	}
	return fmt.Sprintf("%d of %s confirmed within %s", w.Confirmed, prose.Count(w.Nodes, "node"), words.Seconds(w.Took))
}

func (w *rollbackWait) draw(p *page, r api.RollbackStatus) {
	p.line(active.of("%s", bar(int64(r.Confirmed), int64(r.Nodes))), plain.of("  %s", w.confirmed()))
	drawStragglers(p, r, shownStragglers)
}

func (w *rollbackWait) facts(r api.RollbackStatus) []fact {
	subject := "rollback " + string(r.Version)
	if w.slow = w.slow || w.elapsed()-w.Took >= rollbackLull.Seconds(); !w.slow {
		return []fact{{subject, fmt.Sprintf("waiting for %s", prose.Count(r.Nodes-r.Confirmed, "node"))}}
	}
	return append([]fact{{subject, w.confirmed()}}, obstacleFacts(shownStragglers, r.Refused, r.Waiting)...)
}

func (w *rollbackWait) drawReport(p *page) {
	drawStragglers(p, w.RollbackStatus, math.MaxInt)
	drawTakenOff(p, w.RollbackStatus)
	switch {
	case !w.Done:
		p.line(wary.of("%s; %d did not.", w.confirmed(), w.Nodes-w.Confirmed))
	case w.Nodes == 0:
		p.line(well.of("No node was running %s. Took %s.", w.Version, words.Seconds(w.Took)))
	default:
		p.line(well.of("%s is out of service: %s.", w.Version, w.confirmed()))
	}
}

func drawStragglers(p *page, r api.RollbackStatus, limit int) {
	drawSection(p, alarm.of("Refused, and still on %s:", r.Version), r.Refused, limit)
	drawSection(p, wary.of("Not confirmed:"), r.Waiting, limit)
}

func drawTakenOff(p *page, r api.RollbackStatus) {
	drawSection(p, wary.of("Not heard, and taken to be off. Any that is on may still judge with %s:", r.Version), r.TakenOff, math.MaxInt)
}

func obstacleFacts(limit int, lists ...[]api.Obstacle) []fact {
	var facts []fact
	for _, list := range lists {
		for _, o := range list[:min(limit, len(list))] {
			facts = append(facts, fact{string(o.Scope), words.WithoutSubject(o)})
		}
	}
	return facts
}
