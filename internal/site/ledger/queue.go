package ledger

import (
	"cmp"
	"context"
	"hash/fnv"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger/join"
)

// maxWanted is how many of its newest parts a line keeps in the queue, for each reason.
const maxWanted = 250

// rolloutPreference is how much likelier a running rollout's part is to be listed than one of the watch after a promotion.
// The watch keeps a share, since a rollout may stand still for days.
const rolloutPreference = 16

// wanted is a part that the gate would like inspected.
type wanted struct {
	ID     string     `json:"id"`
	Judged time.Time  `json:"judged"`
	Trial  gate.Trial `json:"trial"`
}

// requeue moves a part from one reason to another. Either may be none.
func (s *lineState) requeue(c join.Change, before, after gate.Want) {
	if !c.After.OnTrial() {
		after = gate.WantNothing
	}
	if c.ID == "" || before == after {
		return
	}
	s.dequeue(c.ID, c.Before.Judged(), before)
	// The id is cloned, since it shares its memory with all others of its block.
	s.enqueue(wanted{strings.Clone(c.ID), c.After.Judged(), c.After.Trial}, after)
}

func (s *lineState) dequeue(id string, judged time.Time, want gate.Want) {
	if list := s.Wanted[want]; len(list) > 0 {
		s.Wanted[want] = slices.DeleteFunc(list, func(w wanted) bool { return w.ID == id && w.Judged.Equal(judged) })
	}
}

func (s *lineState) enqueue(w wanted, want gate.Want) {
	if want == gate.WantNothing {
		return
	}
	if s.Wanted == nil {
		s.Wanted = map[gate.Want][]wanted{}
	}
	list := s.Wanted[want]
	s.Wanted[want] = append(list[max(0, len(list)+1-maxWanted):], w)
}

func (l *Ledger) serveQueue(w http.ResponseWriter, r *http.Request) {
	queue, err := l.askedQueue(r)
	if err != nil {
		rpc.WriteError(w, err)
		return
	}
	rpc.WriteJSON(w, http.StatusOK, queue)
}

func (l *Ledger) askedQueue(r *http.Request) (part.Queue, error) {
	if _, err := l.Authorize(r, plan.Labels, plan.PlantOperator); err != nil {
		return part.Queue{}, err
	}
	query := r.URL.Query()
	limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), strconv.Itoa(part.DefaultQueue)))
	if err != nil || limit < 1 || limit > part.MaxQueue {
		return part.Queue{}, rpc.Errorf(http.StatusBadRequest, "the limit must be a whole number from 1 to %d", part.MaxQueue)
	}
	return l.Queue(r.Context(), part.QueueQuery{Line: query.Get("line"), Limit: limit})
}

// Queue returns the parts whose labels would tell the gate most, in the order in which to inspect them.
func (l *Ledger) Queue(ctx context.Context, q part.QueueQuery) (part.Queue, error) {
	p, err := l.currentPlan()
	if err != nil {
		return part.Queue{}, err
	}
	only := findLine(p, q.Line)
	if q.Line != "" && only == "" {
		return part.Queue{}, rpc.Errorf(http.StatusBadRequest, "plant %s has no line %.80q", p.Plant, q.Line)
	}
	asked := func(line fleet.LineID) bool { return p.Line(line) != nil && (only == "" || only == shortName(line)) }
	queue := part.Queue{Parts: []part.Queued{}, Partial: !l.othersAnswer(ctx, p) && !l.nodesAnswer(ctx, p, asked)}
	var waiting []gate.Waiting[part.Queued]
	err = l.withTurn(ctx, func() error {
		for _, line := range slices.Sorted(maps.Keys(l.state.Lines)) {
			if asked(line) {
				waiting = slices.Concat(waiting, l.state.Lines[line].waiting(line, p), l.state.Lines[line].disputed(line))
			}
		}
		return nil
	})
	for _, w := range gate.Queue(waiting, q.Limit) {
		queue.Parts = append(queue.Parts, w.Part)
	}
	return queue, err
}

// nodesAnswer fetches the latest records of the chosen lines, and reports whether all of their nodes in service gave them.
func (l *Ledger) nodesAnswer(ctx context.Context, p *plan.Plan, chosen func(fleet.LineID) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	nodes := roster(p)
	maps.DeleteFunc(nodes, func(id fleet.NodeID, n fleet.Node) bool {
		return !chosen(id.Line()) || n.Maintenance || !l.mayHaveJudged(n, p)
	})
	flushed := l.flush(ctx, part.Flush{}, func(id fleet.NodeID) bool { _, ok := nodes[id]; return ok })
	maps.DeleteFunc(nodes, func(id fleet.NodeID, _ fleet.Node) bool { return flushed[id] })
	return len(nodes) == 0
}

// waiting returns the line's wanted parts, but for those of trials that are over.
func (s *lineState) waiting(line fleet.LineID, p *plan.Plan) (all []gate.Waiting[part.Queued]) {
	over := map[gate.Trial]bool{}
	for want, list := range s.Wanted {
		for _, w := range list {
			if _, known := over[w.Trial]; !known {
				over[w.Trial] = isOver(w.Trial, p)
			}
			if over[w.Trial] {
				continue
			}
			place := drawOf(w.ID, line)
			if slices.ContainsFunc(p.Rollouts, func(r plan.Rollout) bool { return r.Since == w.Trial.Rollout }) {
				place /= rolloutPreference
			}
			queued := part.Queued{Part: w.ID, Line: shortName(line), Judged: w.Judged, SecondLook: want == gate.WantSecondLook || want == gate.WantDecoy}
			all = append(all, gate.Waiting[part.Queued]{Part: queued, Want: want, Draw: place})
		}
	}
	return all
}

// drawOf returns a part's place in a random order that both agents share.
func drawOf(id string, line fleet.LineID) uint64 {
	draw := fnv.New64a()
	_, _ = draw.Write([]byte(id + string(line))) // the line comes last, to mix ids that differ only in their last digit
	return draw.Sum64()
}
