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

// maxWanted is how many of its newest parts a track keeps in the queue, for each reason.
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
	if s.Queues == nil {
		s.Queues = map[fleet.ModelName]trackQueue{}
	}
	if s.Queues[c.Model] == nil {
		s.Queues[c.Model] = trackQueue{}
	}
	s.Queues[c.Model].remove(c.ID, c.Before.Judged(), before)
	// The id is cloned, since it shares its memory with all others of its block.
	s.Queues[c.Model].add(wanted{strings.Clone(c.ID), c.After.Judged(), c.After.Trial}, after)
}

// trackQueue has the parts that the gate would like inspected for one model, oldest first.
type trackQueue map[gate.Want][]wanted

func (q trackQueue) remove(id string, judged time.Time, want gate.Want) {
	if list := q[want]; len(list) > 0 {
		q[want] = slices.DeleteFunc(list, func(w wanted) bool { return w.ID == id && w.Judged.Equal(judged) })
	}
}

func (q trackQueue) add(w wanted, want gate.Want) {
	if list := q[want]; want != gate.WantNothing {
		q[want] = append(list[max(0, len(list)+1-maxWanted):], w)
	}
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
	return l.Queue(r.Context(), part.QueueQuery{Line: query.Get("line"), Model: query.Get("model"), Limit: limit})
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
	if q.Model != "" && !slices.ContainsFunc(p.Lines, func(line plan.Line) bool { return asked(line.ID) && lists(&line, modelMeant(&line, q.Model)) }) {
		return part.Queue{}, rpc.Errorf(http.StatusBadRequest, "%s has no model %.80q", cmp.Or(only, string(p.Plant)), q.Model)
	}
	queue := part.Queue{Parts: []part.Queued{}, Partial: l.freshness.isRecounting() || !l.othersAnswer(ctx) && !l.nodesAnswer(ctx, p, asked)}
	var waiting []gate.Waiting[part.Queued]
	err = l.withTurn(ctx, func() error {
		lines := l.newestLines()
		for _, line := range slices.Sorted(maps.Keys(lines)) {
			if asked(line) {
				all := append(lines[line].waiting(line, p), lines[line].disputed(line)...)
				waiting = append(waiting, ofModel(all, p.Line(line), q.Model)...)
			}
		}
		return nil
	})
	for _, w := range gate.Queue(waiting, q.Limit) {
		queue.Parts = append(queue.Parts, w.Part)
	}
	return queue, err
}

// ofModel returns those of a line's parts that wait for the model, if one is named. A line that lists no models shows none.
func ofModel(all []gate.Waiting[part.Queued], line *plan.Line, name string) []gate.Waiting[part.Queued] {
	name = modelMeant(line, name)
	all = slices.DeleteFunc(all, func(w gate.Waiting[part.Queued]) bool { return name != "" && w.Part.Model != name })
	if len(line.Models) == 0 {
		for i := range all {
			all[i].Part.Model = ""
		}
	}
	return all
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
	for _, model := range slices.Sorted(maps.Keys(s.Queues)) {
		all = append(all, s.Queues[model].waiting(line, model, p)...)
	}
	return all
}

func (q trackQueue) waiting(line fleet.LineID, model fleet.ModelName, p *plan.Plan) (all []gate.Waiting[part.Queued]) {
	over := map[gate.Trial]bool{}
	for want, list := range q {
		for _, w := range list {
			if _, known := over[w.Trial]; !known {
				over[w.Trial] = isOver(w.Trial, model, p)
			}
			if over[w.Trial] {
				continue
			}
			place := drawOf(w.ID, line)
			if slices.ContainsFunc(p.Rollouts, func(r plan.Rollout) bool { return r.Since == w.Trial.Rollout }) {
				place /= rolloutPreference
			}
			queued := part.Queued{Part: w.ID, Line: shortName(line), Model: model.String(), Judged: w.Judged, SecondLook: want == gate.WantSecondLook || want == gate.WantDecoy}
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
