package ledger

import (
	"context"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
	"kestrel/internal/site/ledger/join"
)

// dispute is a part with opposite labels. Since is a value of the state's Age.
type dispute struct {
	ID     string          `json:"id"`
	Judged time.Time       `json:"judged"`
	Since  time.Duration   `json:"since"`
	Model  fleet.ModelName `json:"model,omitempty"`
}

func (s *lineState) noteDispute(c join.Change, now time.Duration) {
	switch before, after := c.Before.AwaitsSecondLook(), c.After.AwaitsSecondLook(); {
	case c.ID == "" || before == after:
	case after:
		s.Disputes = append(s.Disputes[max(0, len(s.Disputes)+1-part.MaxQueue):], dispute{strings.Clone(c.ID), c.After.Judged(), now, c.Model})
	default:
		s.Disputes = slices.DeleteFunc(s.Disputes, func(d dispute) bool { return d.ID == c.ID && d.Model == c.Model && d.Judged.Equal(c.Before.Judged()) })
	}
}

// disputed returns the line's disputes for the queue. They are mixed with the other second looks.
func (s *lineState) disputed(line fleet.LineID) (all []gate.Waiting[part.Queued]) {
	for _, d := range s.Disputes {
		queued := part.Queued{Part: d.ID, Line: shortName(line), Model: d.Model.String(), Judged: d.Judged, SecondLook: true}
		all = append(all, gate.Waiting[part.Queued]{Part: queued, Want: gate.WantSecondLook, Draw: drawOf(d.ID, line)})
	}
	return all
}

// markDisputes marks the listed labels whose parts are disputed. While the index cannot be asked, the list has no marks.
func (l *Ledger) markDisputes(ctx context.Context, labels []part.Label) {
	if len(labels) < 2 || l.freshness.isReplaying() {
		return
	}
	_ = l.withTurn(ctx, func() (err error) {
		for i := 0; err == nil && i < len(labels); i++ {
			if label := &labels[i]; !label.Judged.IsZero() && !label.SecondLook {
				label.Disputed, err = l.joiner(l.lineOf(*label)).Disputed(*label)
			}
		}
		return err
	})
}
