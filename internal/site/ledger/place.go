package ledger

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/site/ledger/join"
)

// catchUpTimeout bounds a batch's wait for the records of its lines.
const catchUpTimeout = time.Second

// maxUnbound bounds a batch's new labels that wait for one id's records of one period, since each costs more than the last.
const maxUnbound = 128

// catchUp fetches the latest records of the lines on which a label might be for a part that is still on its node.
// It returns the nodes of those lines that did not answer. On a line that lists no models it drops a label's, which may be
// a field of the sender's own, unless the part is from a time when the line had that model.
func (l *Ledger) catchUp(ctx context.Context, p *plan.Plan, labels []part.Entry) (silent []fleet.NodeID, _ error) {
	needed := map[fleet.LineID]bool{}
	err := l.withTurn(ctx, func() error {
		for i := range labels {
			label, line := &labels[i], l.lineOf(labels[i].Label)
			unlisted := label.Model != "" && len(p.Line(line).Models) == 0
			if needed[line] && !unlisted {
				continue
			}
			joiner := l.joiner(line)
			joiner.Behind = true
			placed, err := joiner.Place(*label)
			if err != nil {
				return err
			}
			if unlisted && (placed.Part.OnlyDefault() || !placed.Part.JudgedBy(label.Model)) {
				label.Model = ""
			}
			// Another model's record would leave such a defect counting for neither, which its sender must hear.
			ofNoModel := p.Line(line).Parks() && join.MayBecomeUnattributed(*label, placed.Part)
			if ofNoModel || !placed.Part.JudgedBy(label.Model) || !placed.Exact && (mayBeForALaterPart(label.Label, placed) || joiner.Reuses) {
				needed[line] = true
			}
		}
		return nil
	})
	if err != nil || len(needed) == 0 {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	flushed := l.flush(ctx, part.Flush{Awaited: true}, func(node fleet.NodeID) bool { return needed[node.Line()] })
	for id, node := range roster(p) {
		if needed[id.Line()] && !flushed[id] && !node.Maintenance {
			silent = append(silent, id)
		}
	}
	return silent, nil
}

// mayBeForALaterPart reports whether a label has its part only because no record has yet shown its id in use again.
func mayBeForALaterPart(label part.Label, placed join.Placed) bool {
	return label.Judged.IsZero() && placed.Part.Exists() && !placed.Part.Near(label.ReceivedAt())
}

// draft is the index as it would be with a batch's labels so far.
type draft struct {
	join.Store
	changed map[string][]byte
}

func (d draft) Get(key string) ([]byte, error) {
	if value, ok := d.changed[key]; ok {
		return value, nil
	}
	return d.Store.Get(key)
}

func (d draft) Put(key string, value []byte) { d.changed[key] = value }

func (d draft) Keep(key string, value []byte) { d.changed[key] = value }

// place returns the entries that two disks must have, and the answer to the labels' sender. They arrived at the given
// reading of clock.Now. sure is checkNotPutBack's. It needs the turn.
func (l *Ledger) place(labels []part.Entry, silent []fleet.NodeID, arrived time.Duration, sure bool) (kept []part.Entry, saved part.Saved, _ error) {
	nextID := l.nextID
	if !sure && slices.ContainsFunc(labels, func(e part.Entry) bool { return e.Correction }) {
		nextID = l.idsApart()
	}
	silentLines := map[fleet.LineID]bool{}
	for _, node := range silent {
		l.silent[node], silentLines[node.Line()] = true, true
	}
	store, momentOn, behind := draft{l.index, map[string][]byte{}}, l.moments(arrived), l.freshness.isBehind()
	unbound := map[idPeriod]int{}
	for i, label := range labels {
		refuse := func(why string) {
			saved.Refused = append(saved.Refused, part.Refusal{Label: i + 1, Why: fmt.Sprintf("the id %.80q on line %s %s", label.Part, label.Line, why)})
		}
		alike := idPeriod{label.Line + "/" + part.NormalID(label.Part), label.JudgedMilli() / join.Rest.Milliseconds()}
		if unbound[alike] == maxUnbound {
			refuse(fmt.Sprintf("has over %d labels in this batch that fit no part", maxUnbound))
			continue
		}
		line := l.joiner(l.lineOf(label.Label))
		line.Store, line.Behind = store, behind || silentLines[line.ID]
		line.Complete = !line.Behind && !l.freshness.isApart()
		label.Taken = momentOn(line.ID)
		placed, why, err := l.try(line, label, silentLines[line.ID], nextID)
		if err != nil {
			return nil, saved, err
		} else if why != "" {
			refuse(why)
			continue
		}
		if placed.New && !placed.Part.Exists() {
			unbound[alike]++
		}
		kept = append(kept, placed.Entry)
		saved.Saved++
		if placed.Contradicted {
			saved.Contradicted++
			saved.ContradictedLabels = append(saved.ContradictedLabels, i+1)
		}
		if placed.Disputed {
			saved.Disputed++
		}
		planned := l.plan.Load().Line(line.ID)
		mayGainAModel := planned != nil && planned.Parks() && (!placed.Part.Exists() || placed.Part.Near(l.Now()) || line.Behind)
		if (placed.Unattributed || mayGainAModel && join.MayBecomeUnattributed(label, placed.Part)) && !placed.Contradicted {
			saved.UnattributedLabels = append(saved.UnattributedLabels, i+1)
		}
		if placed.Part.JudgedBy(label.Model) {
			continue
		}
		saved.Unmatched++
		if saved.Unmatched <= part.MaxUnmatched {
			saved.UnmatchedLabels = append(saved.UnmatchedLabels, i+1)
		}
	}
	return kept, saved, nil
}

// try places a label in a line's draft, unless there is a reason to refuse it.
func (l *Ledger) try(line *join.Line, label part.Entry, silent bool, nextID func() part.EntryID) (_ join.Placed, why string, _ error) {
	line.Changed, line.Waiting, line.Pending = func(join.Change) {}, func(time.Time, int) {}, func(string, int64) {}
	placed, err := line.Place(label)
	if err != nil {
		return placed, "", err
	}
	if recalled := l.recall(line, label, placed, nextID); recalled.Part.Exists() {
		return recalled, "", nil
	}
	if why = l.refusal(label.Label, placed, silent); why != "" || !placed.New {
		return placed, why, nil
	}
	placed.Entry.ID = nextID()
	return placed, "", line.Label(placed.Entry)
}

// References has the parts whose images are kept, for longer than their records and labels. Only CommitLate may wait.
type References interface {
	Findings(track fleet.TrackID, id string) []part.Finding
	LabelledLate(fleet.LineID, part.Finding)
	CommitLate(context.Context) error
}

// findingsFor returns what the references say of the parts that a correction or a second look may be for.
func (l *Ledger) findingsFor(line fleet.LineID, label part.Entry) []part.Finding {
	if l.References == nil || !label.Correction && !label.SecondLook {
		return nil
	}
	model, err := fleet.ParseModelName(label.Model)
	if err != nil {
		return nil
	}
	if p := l.plan.Load(); p != nil {
		planned := p.Line(line)
		if planned == nil || label.Model == "" && planned.Parks() { // nothing shows which models have judged the part
			return nil
		} else if label.Model == "" {
			model = planned.Names()[0]
		}
	}
	return l.References.Findings(fleet.TrackID{Line: line, Model: model}, part.NormalID(label.Part))
}

func fitsNoRecord(placed join.Placed) bool {
	return !placed.Part.Exists() && (placed.LabelDoubt == 0 || placed.LabelDoubt == join.NoSuchTime)
}

// recallStored is recall for an entry of the log. The agent that took it may have lost its disk, and the reference's change with it.
func (l *Ledger) recallStored(e part.Entry) error {
	line := l.lineOf(e.Label)
	finding, news := join.Replay(e, l.findingsFor(line, e))
	if !news {
		return nil
	}
	placed, err := l.joiner(line).Place(e)
	if err == nil && fitsNoRecord(placed) {
		l.References.LabelledLate(line, finding)
	}
	return err
}

// recall gives a correction or a second look that fits no record to the reference that is left of its part, if there is one.
func (l *Ledger) recall(line *join.Line, label part.Entry, placed join.Placed, nextID func() part.EntryID) join.Placed {
	if !fitsNoRecord(placed) {
		return join.Placed{}
	}
	recalled, finding := line.Recall(label, l.findingsFor(line.ID, label), nextID)
	if recalled.Part.Exists() {
		l.References.LabelledLate(line.ID, finding)
	}
	return recalled
}

// refusal says, in words that follow the id, why a label's part is in doubt. It is empty if it is not.
// silent says that one of the line's nodes may hold more records.
func (l *Ledger) refusal(label part.Label, placed join.Placed, silent bool) string {
	const remedy = `: say which part is meant with "judged", the time of its verdict`
	line := l.state.line(l.lineOf(label))
	switch planned := l.plan.Load().Line(l.lineOf(label)); {
	case label.Model != "" && planned != nil && !lists(planned, label.Model) && !placed.Part.JudgedBy(label.Model):
		return fmt.Sprintf("has no verdict of a model %.80q, and the line lists none of that name", label.Model)
	case placed.LabelDoubt == join.NoRest:
		return noRest(camerasOf(l.plan.Load(), l.lineOf(label)))
	case placed.LabelDoubt == join.SeveralParts:
		line.Undated.note(l.state.Age)
		return "has been judged more than once, by its records or its labels' times" + remedy
	case placed.LabelDoubt == join.BetweenParts:
		return "names two parts that were judged within ten minutes of " + label.Judged.Format(time.RFC3339) + `: give "judged" to the minute`
	case placed.LabelDoubt == join.NoSuchTime:
		return "names no part that was judged at " + label.Judged.Format(time.RFC3339)
	case silent && line.wraps() && mayBeForALaterPart(label, placed):
		return "may have been used again on a node that does not answer" + remedy
	}
	return ""
}

// noRest says why a label needs its verdict's exact time.
func noRest(cameras fleet.Cameras) string {
	const remedy = `: give "judged" exactly as a trace or the queue does`
	switch {
	case cameras.IDsComeRound:
		return "is on a line whose ids come round, and name one part after another" + remedy
	case cameras.HasViews():
		return "has had more verdicts than the line's views, has kept coming for over ten minutes, or was counted before the line had its views, so it may name one part after another" +
			remedy + `. If its ids come round, give the line's cameras "ids_come_round: true" in the fleet file`
	}
	return "has either named one part after another without ten minutes of rest, or passed further cameras, and kestrel cannot tell which" + remedy +
		`. For later parts, give the line "cameras: {views: N}" in the fleet file`
}
