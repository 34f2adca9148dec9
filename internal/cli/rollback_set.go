package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

// versionsToRollBack checks the arguments of a rollback, which must have its --reason by now. A rollback cannot be undone,
// so a set takes no version that could be the rest of an unquoted reason.
func versionsToRollBack(cmd *cobra.Command, meta *[]string) cobra.PositionalArgs {
	flag := cmd.Flags().Lookup("reason")
	reason := &placedReason{Value: flag.Value, flags: cmd.Flags(), unquotedAt: math.MaxInt}
	flag.Value = reason
	return func(cmd *cobra.Command, args []string) error {
		if several := len(args) > 1 || len(*meta) > 0; several && reason.unquotedAt < len(args) {
			return fmt.Errorf("nothing was rolled back: %q follows --reason, and may be a part of it. Name the versions first, and quote a reason that has spaces",
				args[reason.unquotedAt])
		}
		if len(*meta) > 0 {
			return nil
		}
		return arguments(1, api.MaxRollbackSet)(cmd, args)
	}
}

// placedReason notes how many arguments came before a reason of one word. One with spaces was quoted, and so is whole.
type placedReason struct {
	pflag.Value
	flags      *pflag.FlagSet
	unquotedAt int
}

func (r *placedReason) Set(text string) error {
	if !strings.Contains(text, " ") {
		r.unquotedAt = min(r.unquotedAt, r.flags.NArg())
	}
	return r.Value.Set(text)
}

func parseVersions(args []string) (versions []plan.Version, _ error) {
	for _, arg := range args {
		v, err := plan.ParseVersion(arg)
		if err != nil {
			return nil, badInput(err)
		}
		if !slices.Contains(versions, v) {
			versions = append(versions, v)
		}
	}
	return versions, nil
}

// previewRollback shows what a rollback would do, and fails if HQ would refuse it. With to, the set has one version.
func (a *app) previewRollback(ctx context.Context, hq *hqclient.Client, set api.RollbackSet, to plan.Version) (err error) {
	var preview api.RollbackPreview
	if to != "" {
		preview, err = hq.PreviewRollback(ctx, set.Versions[0], to)
		preview.Versions = set.Versions
	} else {
		preview, err = hq.PreviewRollbackSet(ctx, set)
	}
	if err == nil {
		err = a.show(preview, func(p *page) { drawRollbackPreview(p, preview) })
	}
	if err == nil && preview.Refusal != "" {
		return exitWith(exitFailed, errors.New(preview.Refusal))
	}
	return err
}

func drawRollbackPreview(p *page, r api.RollbackPreview) {
	if r.Withdrawn {
		p.line(plain.of("Rolled back already: %s.", prose.List(r.Versions, math.MaxInt)))
	} else {
		p.line(strong.of("Would withdraw %s for ever:", prose.Count(len(r.Versions), "version")), plain.of(" %s.", prose.List(r.Versions, math.MaxInt)))
	}
	if len(r.Twins) > 0 {
		p.line(wary.of("Would also withdraw, because the files are the same: %s.", prose.List(r.Twins, math.MaxInt)))
	}
	for _, f := range r.Fallbacks {
		p.line(plain.of("  %s would serve %s: %s", prose.Count(f.Lines, "line"), f.To, prose.Some(f.On)))
	}
	if len(r.NoGoodVersion) > 0 {
		p.line(alarm.of("No good version would be left on %s.", prose.Some(r.NoGoodVersion)))
	}
	drawSection(p, alarm.of("Would refuse the swap:"), r.Refused, math.MaxInt)
	drawSection(p, alarm.of("May be left with no version that works:"), r.Unfit, math.MaxInt)
	drawSection(p, wary.of("Would obey only once they can be reached:"), slices.Concat(r.Silent, r.Unheard), math.MaxInt)
	drawDetails(p, r.Details)
	p.line(faint.of("This was a dry run, and nothing has changed."))
}

// setReport is the result of rollback --wait for a set. Its times are those of rollbackReport.
type setReport struct {
	api.RollbackSetResult
	Done bool `json:"done"`
	// Rollbacks has how far each version has come, as last heard.
	Rollbacks []api.RollbackStatus `json:"rollbacks"`
	Saved     float64              `json:"saved_s"`
	Took      float64              `json:"took_s"`
}

// setWait follows the rollbacks of a set.
type setWait struct {
	setReport
	heard map[plan.Version]api.RollbackStatus
}

// rollBackSet sends the request, and follows it until waiting ends if wait is set. If HQ has said nothing by then, it has until ctx ends.
func (a *app) rollBackSet(ctx, waiting context.Context, hq *hqclient.Client, req api.RollbackSetRequest, wait bool) error {
	result, err := hq.RollbackSet(ctx, req)
	if err != nil {
		return cmp.Or(adviseWithoutMajority(err, "VERSION..."), err)
	}
	if !wait || !a.wantsJSON() {
		if err := a.show(result, func(p *page) { drawChange(p, result.Result) }); err != nil || !wait {
			return err
		}
	}
	w := &setWait{setReport{RollbackSetResult: result, Saved: time.Since(a.started).Seconds()}, map[plan.Version]api.RollbackStatus{}}
	for open := w.open(); len(open) > 0 && err == nil; open = w.open() {
		_, err = follow(a.stderr, hq.WatchRollbacks(waiting, open[:min(len(open), api.MaxRollbacksAsked)]), w, w.observe)
	}
	if open := w.open(); len(open) > 0 {
		// Those that were not asked for yet may well be done.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leastRollbackTime)
		defer cancel()
		if progress, failure := hq.RollbacksProgress(ctx, open); failure == nil {
			w.observe(progress)
		}
	}
	if len(w.heard) < len(w.Versions) {
		return outcomeUnknown(fmt.Errorf("HQ has saved the rollback, but could not say how far it has come: %w", err))
	}
	w.Took, w.Done = time.Since(a.started).Seconds(), w.done() == len(w.Versions)
	var refused []plan.Version
	for _, v := range w.Versions {
		if w.Rollbacks = append(w.Rollbacks, w.heard[v]); len(w.heard[v].Refused) > 0 {
			refused = append(refused, v)
		}
	}
	switch failure := a.show(w.setReport, w.drawReport); {
	case failure != nil:
		return failure
	case len(refused) > 0:
		return exitWith(exitFailed, fmt.Errorf("some lines cannot leave %s yet. %s", prose.Some(refused), words.WaysOut))
	case !w.Done:
		return outcomeUnknown(fmt.Errorf("the rollback stands, and the nodes that have not confirmed will obey it when they hear of it: %w", err))
	}
	return nil
}

// open returns the versions for which there is still something to wait.
func (w *setWait) open() []plan.Version {
	return slices.DeleteFunc(slices.Clone(w.Versions), func(v plan.Version) bool { return nothingToAwait(w.heard[v]) })
}

func (w *setWait) done() (count int) {
	for _, r := range w.heard {
		if r.Done {
			count++
		}
	}
	return count
}

// observe takes in HQ's latest view of some versions, and reports whether there is nothing more to wait for in those.
func (w *setWait) observe(progress []api.RollbackStatus) (ended bool) {
	ended = true
	for _, r := range progress {
		w.heard[r.Version], ended = r, ended && nothingToAwait(r)
	}
	return ended
}

func (w *setWait) count() string {
	return fmt.Sprintf("%d of %s are confirmed out of service", w.done(), prose.Count(len(w.Versions), "version"))
}

func (w *setWait) draw(p *page, progress []api.RollbackStatus) {
	p.line(active.of("%s", bar(int64(w.done()), int64(len(w.Versions)))), plain.of("  %s", w.count()))
	if i := slices.IndexFunc(progress, func(r api.RollbackStatus) bool { return !r.Done }); i >= 0 {
		drawStragglers(p, progress[i], shownStragglers)
	}
}

func (w *setWait) facts([]api.RollbackStatus) []fact { return []fact{{"rollback", w.count()}} }

// drawReport names each straggler once, although it may be behind on every version.
func (w *setWait) drawReport(p *page) {
	var waiting, off []api.Obstacle
	add := func(to *[]api.Obstacle, more []api.Obstacle) {
		for _, o := range more {
			if !slices.ContainsFunc(*to, func(named api.Obstacle) bool { return named.Scope == o.Scope }) {
				*to = append(*to, o)
			}
		}
	}
	for _, r := range w.Rollbacks {
		drawStragglers(p, api.RollbackStatus{Version: r.Version, Refused: r.Refused}, math.MaxInt)
		add(&waiting, r.Waiting)
		add(&off, r.TakenOff)
	}
	drawStragglers(p, api.RollbackStatus{Waiting: waiting}, math.MaxInt)
	drawTakenOff(p, api.RollbackStatus{Version: "one of the versions", TakenOff: off})
	if w.Done {
		p.line(well.of("Out of service: %s. Took %s.", prose.Some(w.Versions), words.Seconds(w.Took)))
	} else {
		p.line(wary.of("%s.", w.count()))
	}
}
