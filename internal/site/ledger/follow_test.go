package ledger

import (
	"errors"
	"maps"
	"net/http"
	"testing"
	"time"

	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

// follow reads an agent's feed to its end, and returns the parts by their records' names.
func (p *plant) follow(a *machine, cursor string) (parts map[string]string, last part.Feed) {
	p.inTurn(a, func(*Ledger) {}) // it has started
	parts, rewound := map[string]string{}, false
	for last = (part.Feed{Cursor: cursor, More: true}); last.More; {
		after := last.Cursor
		var err error
		p.await("a page of the feed", func() bool { // damage has the agent load its ledger again, and a follower asks again
			last, err = a.ledger.feed(p.Context(), after)
			return !errors.Is(err, errNotLoaded)
		})
		p.check(err)
		for _, r := range last.Records {
			parts[r.Record] = r.Part
		}
		rewound = rewound || last.Rewound
	}
	last.Rewound = rewound
	return parts, last
}

func TestACursorLeadsOnAtTheOtherAgent(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 2)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 4000, func(n int, r *part.Record) { r.ID = uuid(n) }) // two pages
	p.settle(a, b)
	p.awaitPull(a, b)
	p.awaitPull(b, a)
	all, feed := p.follow(a, "")
	now, _ := p.follow(a, part.CursorNow)
	a.stop()
	p.judge(4000, 4100)
	p.settle(b)
	p.runFor(b, 0)
	later, feed := p.follow(b, feed.Cursor)
	if len(all) != 4000 || len(now) != 0 || len(later) != 100 || feed.Rewound {
		t.Fatalf("got %d, %d and %d records, and %+v", len(all), len(now), len(later), feed.Rewound)
	}

	p.wipe(a)
	p.start(a)
	p.awaitPull(a, b)
	maps.Copy(all, later)
	if again, rewound := p.follow(a, feed.Cursor); !maps.Equal(again, all) || !rewound.Rewound {
		t.Errorf("a new agent gives %d records, and has rewound: %t", len(again), rewound.Rewound)
	}
	for _, wrong := range []string{feed.Cursor[:len(feed.Cursor)-1], feed.Cursor[1:], "null", "12"} {
		if _, err := a.ledger.feed(t.Context(), wrong); rpc.StatusOf(err) != http.StatusBadRequest {
			t.Errorf("the cursor %q gives %v", wrong, err)
		}
	}
}

func TestACursorThatHasPassedDamageMissesNothingAtTheOtherAgent(t *testing.T) {
	t.Parallel()
	p, a, b := plantWithASealedFile(t)
	p.start(b)
	p.expectAllOnce(b)
	p.awaitPull(a, b)
	b.deaf.Store(true)
	p.spoilSealed(a)
	parts, feed := p.follow(a, "")
	rest, _ := p.follow(b, feed.Cursor)
	left := len(parts)
	if maps.Copy(parts, rest); left == 2000 || len(parts) != 2000 {
		t.Errorf("got %d records, and %d in all", left, len(parts))
	}
}

func TestATraceOfEveryVerdictNamesThoseThatHaveExpired(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 10, func(_ int, r *part.Record) { r.Reject = true })
	p.settle(a)
	p.expectTrace(a, part.Query{Every: true}, 10)
	p.runFor(a, 8*day)
	later := time.Now().Add(time.Hour)
	p.judge(10, 50, at(later))
	p.judge(50, 100, at(later), outsideARollout)
	p.expectTrace(a, part.Query{Every: true}, 90, part.Expired)
	p.runFor(a, 0)
	p.expectTrace(a, part.Query{Every: true, From: later.Add(-time.Minute)}, 90)
}

func TestACursorMissesNothingThatARestorePutsBeforeIt(t *testing.T) {
	t.Parallel()
	p, a, b, saved := plantBeforeARestore(t)
	_, own := p.follow(a, "")
	_, others := p.follow(b, "")
	a.stop()
	p.check(Restore(saved, a.dir))
	p.start(a)
	for _, before := range []part.Feed{own, others} {
		if parts, feed := p.follow(a, before.Cursor); len(parts) != 3602 || !feed.Rewound {
			t.Errorf("got %d records, and the agent has rewound: %t", len(parts), feed.Rewound)
		}
	}
}

func TestAnAgentThatDoesNotHearTheOtherSaysSoAndLeavesItsPlaceAlone(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.awaitPull(a, b)
	a.frozen.Store(true)
	p.await("a pull to fail", a.ledger.freshness.isApart)
	p.judge(0, 10)
	p.settle(b)
	cursor, given := "", 0
	for _, agent := range []*machine{a, b, a, b} {
		parts, feed := p.follow(agent, cursor)
		if cursor, given = feed.Cursor, given+len(parts); agent == a && !feed.Partial || feed.Rewound {
			t.Errorf("%s gives %+v", agent.name, feed)
		}
	}
	if given != 10 {
		t.Errorf("got %d records", given)
	}
}

func TestAnAgentThatWasOffHidesNoRecordsThatExpiredAfterTheCursor(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 10)
	p.settle(a, b)
	_, feed := p.follow(b, "")
	b.stop()
	p.judge(10, 20)
	p.settle(a)
	p.retireInOrder(p.nodes[0])
	p.runFor(a, 8*day)
	p.start(b)
	p.awaitPull(b, a)
	if parts, feed := p.follow(b, feed.Cursor); !feed.Rewound {
		t.Errorf("the feed goes on with %d of 10 records", len(parts))
	}
}

func TestTheStartOfTheFirstPageExpiresLikeAnyCursor(t *testing.T) {
	t.Parallel()
	p := plantWithoutNodes(t, 1)
	a := p.agents[0]
	_, first := p.follow(a, "")
	if parts, again := p.follow(a, first.Start); len(parts) != 100 || again.Rewound {
		t.Errorf("got %d records again, and the agent has rewound: %t", len(parts), again.Rewound)
	}
	p.runFor(a, 8*day)
	if _, later := p.follow(a, first.Start); !later.Rewound {
		t.Error("the records have expired unnoticed")
	}
}

func TestAnAgentThatHasDeletedRecordsForRoomSendsANewReaderOn(t *testing.T) {
	t.Parallel()
	p := plantWithoutNodes(t, 2)
	a := p.agents[0]
	p.inTurn(a, func(l *Ledger) { p.check(l.expireRecords(limits{retention: l.retention()})) })
	if parts, feed := p.follow(a, ""); len(parts) > 0 || !feed.Rewound || !a.ledger.BackupMayLack(t.Context()) {
		t.Errorf("got %d records, and the agent has rewound: %t", len(parts), feed.Rewound)
	}
}
