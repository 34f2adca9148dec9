package watcher

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

const (
	// sampleSpan is how far before and after a challenge the line's other parts show how many views are usual.
	sampleSpan = 3 * time.Minute
	// gapSlack is how far a gap's end may lie ahead, since it allows for the error of its node's clock.
	gapSlack = 2 * time.Minute
)

// runSearch finds out what a line made of a challenge's parts when they last came through.
type runSearch struct {
	client *http.Client
	token  string
	track  fleet.TrackID
	nodes  []fleet.Node
	log    []linewatch.Entry
	named  []linewatch.Check
	alone  func(context.Context, string, *part.Record) (bool, error)
	// views is how many verdicts a part has by the fleet file, or zero.
	views int

	// sampling guards the rest. usual is how many verdicts the line's other parts have, or zero if that is not known, and
	// assumed has the bad parts that count as rejected only by that.
	sampling sync.Mutex
	usual    int
	assumed  []string
}

// fillAll lets a doubt refuse only a pass. A wrong verdict on another part must raise its alarm all the same.
func (s *runSearch) fillAll(ctx context.Context, checks []linewatch.Check) error {
	doubts := make([]error, len(checks))
	searches, searching := errgroup.WithContext(ctx)
	searches.SetLimit(searchesAtOnce)
	for i := range checks {
		searches.Go(func() (err error) {
			doubts[i], err = s.fill(searching, &checks[i])
			return err
		})
	}
	if err := searches.Wait(); err != nil || (linewatch.Entry{Checks: checks}).Failed() {
		return err
	}
	return cmp.Or(doubts...)
}

func (s *runSearch) fill(ctx context.Context, check *linewatch.Check) (doubt, err error) {
	trace, err := s.trace(ctx, part.QueryOfPart(check.Part), func(part.Other) {})
	if err != nil {
		return nil, err
	}
	verdicts := slices.DeleteFunc(trace.Others, func(o part.Other) bool { return !s.isVerdict(o.Node, &o.Record) })
	gaps := slices.DeleteFunc(trace.Gaps, func(g part.Gap) bool {
		return !slices.ContainsFunc(s.nodes, func(n fleet.Node) bool { return n.ID == g.Node && !n.Maintenance })
	})
	if len(verdicts) == 0 {
		// The other agent may hear that node, and a command asks it next.
		if i := slices.IndexFunc(gaps, func(g part.Gap) bool { return g.Cause == part.Unreachable }); i >= 0 {
			return nil, rpc.Errorf(http.StatusServiceUnavailable, "this site agent has no verdict on %.80q, but %s does not answer it, and may have one: check the id, or try again once that node is back", check.Part, gaps[i].Node)
		}
		return nil, rpc.Errorf(http.StatusBadRequest, "line %s has no verdict on %.80q: run the part through it first, and give the id that the station sent", linewatch.View{TrackID: s.track}.Name(), check.Part)
	}
	views, err := readLastRun(check, verdicts, s.log)
	if err == nil && s.views > 0 {
		doubt = s.countViews(check, verdicts)
	}
	if err != nil || check.Defective != check.Rejected {
		return nil, err
	}
	if gap := checkGaps(gaps, views[0]); gap != nil || s.views > 0 {
		return cmp.Or(gap, doubt), nil
	}
	return s.checkIsLastRun(ctx, check, views), nil
}

// checkIsLastRun doubts a right verdict that may be from an earlier run than the last, on a line that has no views in the fleet file.
func (s *runSearch) checkIsLastRun(ctx context.Context, check *linewatch.Check, views []part.Other) error {
	if views[0].Reject == check.Rejected {
		return nil
	}
	usual, err := s.usualViews(ctx, judged(views[0]))
	if err != nil {
		return err
	}
	const setting = `Give the line "cameras: {views: N}" in the fleet file, with the number of verdicts that a part has. Or wait that long, and run it once more`
	if usual == 0 {
		return rpc.Errorf(http.StatusBadRequest, "%.80q has %d verdicts within %s, the last is a pass, and no other part shows how many the line gives. "+
			setting+", with two parts that the challenge does not name, one after the other", check.Part, len(views), viewsWithin)
	}
	reject := slices.IndexFunc(views, func(o part.Other) bool { return o.Reject })
	if reject >= usual {
		return rpc.Errorf(http.StatusBadRequest, "%.80q has %d verdicts within %s, and the last is a pass. That is a second run where the line's parts have %d, as they seem to, "+
			"but kestrel cannot tell laps from cameras. "+setting+" while the line makes other parts. "+
			"On an idle line, run it with two parts that the challenge does not name, one after the other, and after a tray of parts first wait %.0f minutes",
			check.Part, len(views), viewsWithin, usual, sampleSpan.Minutes())
	}
	if judged(views[0]).Sub(judged(views[reject])) >= part.Together {
		s.sampling.Lock()
		defer s.sampling.Unlock()
		s.assumed = append(s.assumed, check.Part)
	}
	return nil
}

func (s *runSearch) isVerdict(node fleet.NodeID, r *part.Record) bool {
	return node.Line() == s.track.Line && r.Model == s.track.Model && r.Version != ""
}

// trace reads one of this agent's to its end.
func (s *runSearch) trace(ctx context.Context, query part.Query, visit func(part.Other)) (*part.Trace, error) {
	body, err := json.Marshal(query)
	if err != nil {
		return nil, err
	}
	trace, err := part.OpenTrace(ctx, query, []string{self}, func(ctx context.Context, _ string) (io.ReadCloser, error) {
		return rpc.Open(ctx, s.client, s.token, http.MethodPost, self, part.PathTrace, body)
	})
	if err != nil {
		return nil, err
	}
	defer trace.Close()
	return trace, trace.EachWithClock(func(node fleet.NodeID, r *part.Record, wrong part.ClockError) error {
		visit(part.Other{Node: node, Record: *r, Clock: wrong})
		return nil
	})
}

// checkGaps fails if one of the line's nodes may have judged the part again, and its record has not come.
func checkGaps(gaps []part.Gap, last part.Other) error {
	for _, g := range gaps {
		switch {
		case g.Cause == part.Unreachable:
			return rpc.Errorf(http.StatusServiceUnavailable, "%s does not answer, and may have a later verdict on %.80q: try again once it is back or in maintenance", g.Node, last.ID)
		case g.To.After(judged(last)) && time.Until(g.To) < gapSlack:
			return rpc.Errorf(http.StatusServiceUnavailable, "%s has lost records since the last verdict on %.80q: run the part through the line again", g.Node, last.ID)
		}
	}
	return nil
}

// usualViews returns the median number of verdicts in the last runs of the line's other parts around a time, or zero if it
// judged none.
func (s *runSearch) usualViews(ctx context.Context, around time.Time) (int, error) {
	s.sampling.Lock()
	defer s.sampling.Unlock()
	if s.usual > 0 {
		return s.usual, nil
	}
	// The ledger knows a verdict by its node's clock, but only the agent's can order those of several nodes.
	type moment struct{ byNode, byAgent time.Time }
	var latest string
	var newest time.Time
	times, lasts := map[string][]time.Time{}, map[string]moment{}
	_, err := s.trace(ctx, part.Query{Every: true, From: around.Add(-sampleSpan), To: around.Add(sampleSpan)}, func(o part.Other) {
		id := strings.Clone(part.NormalID(o.ID))
		if s.isVerdict(o.Node, &o.Record) && !slices.ContainsFunc(s.named, func(c linewatch.Check) bool { return c.Part == id }) {
			times[id] = append(times[id], judged(o))
			if judged(o).After(lasts[id].byAgent) {
				lasts[id] = moment{o.Time, judged(o)}
			}
			if judged(o).After(newest) {
				latest, newest = id, judged(o)
			}
		}
	})
	if err != nil || len(times) == 0 {
		return 0, err
	}
	// The newest part is the first to show that ids come round, but it may be a sample with an id of its own.
	typical, _ := medianViews(times, viewsWithin)
	run := cameraSpan(times, newest)
	for _, id := range []string{latest, typical} {
		last := part.Record{ID: id, Time: lasts[id].byNode, Model: s.track.Model}
		alone, err := s.alone(ctx, string(s.track.Line), &last)
		if err != nil {
			return 0, err
		}
		if alone {
			run = part.Together
			break
		}
	}
	_, s.usual = medianViews(times, run)
	return s.usual, nil
}

// cameraSpan returns how far apart one id's verdicts are shown to be from cameras, and not from laps, of which the ledger knows
// only after the third. Parts reach a further camera while new ids keep coming, but no carrier is back before the others have
// come. So this goes by what a tenth of the ids had done when half of them had yet to come. That fails while a line is being
// filled with carriers, so only a run that has ended counts. newest is the time of the line's last verdict.
func cameraSpan(times map[string][]time.Time, newest time.Time) time.Duration {
	var firsts []time.Time
	for _, all := range times {
		slices.SortFunc(all, time.Time.Compare)
		firsts = append(firsts, all[0])
	}
	slices.SortFunc(firsts, time.Time.Compare)
	halfway := firsts[len(firsts)/2]
	var spans []time.Duration
	for _, all := range times {
		var span time.Duration
		for _, t := range endedRun(all, newest) {
			if t.Before(halfway) {
				span = t.Sub(all[0])
			}
		}
		spans = append(spans, span)
	}
	slices.Sort(spans)
	// Half as much again allows for slower parts. On carriers the span is under half a lap, so this stays under a whole one.
	return min(max(spans[len(spans)*9/10]*3/2, part.Together), viewsWithin)
}

// endedRun returns an id's verdicts, which are in order, up to the last pause that shows a part to have passed its last camera.
// A carrier that is still on the line comes back at the same pace, give or take half.
func endedRun(all []time.Time, newest time.Time) (run []time.Time) {
	var longest time.Duration
	for i := 1; i < len(all); i++ {
		gap := all[i].Sub(all[i-1])
		if gap > longest*3/2 {
			run = all[:i]
		}
		longest = max(longest, gap)
	}
	if newest.Sub(all[len(all)-1]) > longest {
		return all
	}
	return run
}

// medianViews returns the median number of verdicts in the ids' last runs of a given length, and an id that has so many.
func medianViews(times map[string][]time.Time, run time.Duration) (string, int) {
	views := map[string]int{}
	for id, all := range times {
		last := slices.MaxFunc(all, time.Time.Compare)
		for _, t := range all {
			if last.Sub(t) < run {
				views[id]++
			}
		}
	}
	ids := slices.SortedFunc(maps.Keys(views), func(a, b string) int { return cmp.Or(cmp.Compare(views[a], views[b]), cmp.Compare(a, b)) })
	median := ids[len(ids)/2]
	return median, views[median]
}

// judged goes by the agent's clock, or a fast node's old verdict would stay the last.
func judged(o part.Other) time.Time { return o.Time.Add(o.Clock.Behind) }

// readLastRun fills in what the line made of the part, and returns the views of that run, the last first.
func readLastRun(check *linewatch.Check, verdicts []part.Other, log []linewatch.Entry) ([]part.Other, error) {
	slices.SortStableFunc(verdicts, func(a, b part.Other) int { return judged(b).Compare(judged(a)) })
	last := verdicts[0]
	if age := time.Since(judged(last)); age > challengeAge {
		return nil, rpc.Errorf(http.StatusBadRequest, "the last verdict on %.80q is %s old: run the part through the line again", check.Part, age.Round(time.Minute))
	}
	check.Part, check.Judged = part.NormalID(last.ID), last.Time.UTC()
	for i, view := range verdicts {
		if endedARun(log, check, view) || judged(last).Sub(judged(view)) >= viewsWithin {
			return verdicts[:i], nil
		}
		check.Rejected = check.Rejected || view.Reject
	}
	return verdicts, nil
}

// endedARun reports whether an earlier verdict than the check's was the last of another challenge.
func endedARun(log []linewatch.Entry, check *linewatch.Check, view part.Other) bool {
	return !view.Time.Equal(check.Judged) && slices.ContainsFunc(log, func(e linewatch.Entry) bool { return used(e, check.Part, view.Time) })
}
