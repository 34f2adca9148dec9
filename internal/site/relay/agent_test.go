package relay

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestStampsWaitForADiskThatIsBusyButNotForOneThatHasFailed(t *testing.T) {
	a := New(0, 1, 2, 1, Memory{})
	take := func(now time.Duration, epoch plan.Epoch) { a.Take(now, &plan.Plan{Epoch: epoch}, &plan.Signed{}) }
	allows := func(now time.Duration, want plan.Epoch) {
		t.Helper()
		if got, _ := a.copied(now, "p01/l01/n1"); got != want {
			t.Fatalf("at %s the agent lets nodes stamp epoch %d, want %d", now, got, want)
		}
	}

	// Each write takes a second, and a newer plan arrives during each.
	take(0, 1)
	for epoch := plan.Epoch(1); epoch <= 5; epoch++ {
		now, writing := time.Duration(epoch)*time.Second, a.Unsaved()
		take(now, epoch+1)
		a.Saved(writing)
		allows(now, epoch)
	}

	// The disk stops, and further plans do not prolong the wait.
	take(6*time.Second, 7)
	allows(5*time.Second+syncPatience-1, 5)
	allows(5*time.Second+syncPatience, 7)
}

// A node that cannot load its only version tries again every two seconds, and drops its poll each time.
// Without answers it would get no beacon, and HQ would see silence in place of the failed load.
func TestANodeWhoseStatementKeepsChangingIsStillAnswered(t *testing.T) {
	const retry = 2 * time.Second
	a := New(0, 1, 2, 1, Memory{})
	p := poll.Poll{Seen: poll.View{Boot: 1, Settled: true, Addresses: 2}}
	p.Report = health.Node{ID: "p01/l01/n1", Boot: 1}
	var answers int
	for now := settleTime; now < settleTime+time.Minute; now += retry {
		p.Report.Seq++
		if _, due := a.Answer(now, a.Hear(now, p)); due < now+retry {
			answers++
			if _, next := a.Answer(due, a.Hear(due, p)); next != due+poll.MaxPollWait {
				t.Fatalf("the poll after an answer is held for %v", next-due)
			}
		}
	}
	if want := int(time.Minute/poll.MaxPollWait) - 1; answers < want {
		t.Errorf("%d answers in a minute, want %d", answers, want)
	}
}

// Every node stamps each new plan. If each stamp woke every held poll, a plan would cost the square of the plant's size.
func TestANodesNewStampIsSavedAndWakesNoOtherPoll(t *testing.T) {
	a := New(0, 1, 2, 1, Memory{})
	a.Take(0, &plan.Plan{Epoch: 2}, &plan.Signed{})
	p := poll.Poll{Statement: poll.Statement{Stamped: 1}}
	p.Report = health.Node{ID: "p01/l01/n1", Boot: 1, Default: health.Track{Epoch: 2, Serving: "v1"}}
	hear := func() (news uint64, save Save) {
		p.Report.Seq++
		a.Hear(0, p)
		a.TakeStock(func(plan.Digest) bool { return true })
		news, _ = a.News()
		return news, a.Unsaved()
	}
	newsBefore, saveBefore := hear()

	p.Stamped = 2
	news, save := hear()
	if news != newsBefore {
		t.Error("the stamp wakes the held polls")
	}
	if save.Seq <= saveBefore.Seq || save.Memory.Stamps[p.Report.ID].Epoch != 2 {
		t.Errorf("the stamp is not to be saved: %+v", save)
	}
}

// signed issues the orders that wait for a signature, as the agent's loop does after each event.
func signed(a *Agent) *Agent {
	_ = a.Sign(func(d plan.Decision) (plan.Order, error) { return plan.NewOrder(d), nil }) // this signer never fails
	return a
}
