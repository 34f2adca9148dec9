package rollout

import (
	"errors"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

func TestARetryIsTheSameChange(t *testing.T) {
	s := founded(t, grid(2, 2))
	req := request(start(t, "version: v2"))
	req.ID, req.Expect = "r1", new(s.Epoch)
	change, first, _ := s.Decide(req)
	s, _ = s.Apply(change)
	s = commit(t, s, Cancel{"v2"})
	if change, again, err := s.Decide(req); change != nil || err != nil || again.Epoch != first.Epoch || !again.Changed {
		t.Errorf("the retry gives %+v, %+v, %v; want no change and %+v", change, again, err, first)
	}
	req.Command = Rollback{Version: "v2"}
	if _, _, err := s.Decide(req); !errors.Is(err, ErrBadInput) {
		t.Errorf("another command under the same id gives %v", err)
	}
	req.ID = "r2"
	if _, _, err := s.Decide(req); !errors.Is(err, ErrWrongEpoch) || !errors.Is(err, ErrRefused) {
		t.Errorf("an old expected epoch gives %v", err)
	}
}

func TestADecisionHoldsOnlyWhereItWasMade(t *testing.T) {
	s := commit(t, founded(t, grid(2, 2)), start(t, "version: v2"))
	pass, fail := judgement(s, "v2", gate.Advance), judgement(s, "v2", gate.RollBack)
	late, _, _ := s.Decide(request(pass))
	paused := commit(t, s, Pause{"v2"})
	if next, err := paused.Apply(late); !errors.Is(err, ErrStale) || next != paused {
		t.Errorf("an advance that commits after a pause gives %v", err)
	}
	restarted := commit(t, s, Cancel{"v2"}, start(t, "version: v2"))
	for name, c := range map[string]struct {
		s    *State
		j    Judgement
		want error
	}{
		"advance after a pause":    {paused, pass, ErrRefused},
		"advance twice":            {commit(t, s, pass), pass, ErrRefused},
		"advance after a restart":  {restarted, pass, ErrRefused},
		"rollback after a restart": {restarted, fail, ErrRefused},
		"rollback after a pause":   {paused, fail, nil},
	} {
		if _, _, err := c.s.Decide(request(c.j)); !errors.Is(err, c.want) {
			t.Errorf("%s gives %v, want %v", name, err, c.want)
		}
	}
}

func TestBadInput(t *testing.T) {
	s := commit(t, founded(t, grid(2, 2)), start(t, "version: v2"))
	for _, c := range []Command{
		Publish{Version: "v1", Model: publish("other").Model}, publish("../v"), Rollback{Version: "v9"}, Rollback{Version: "v2", To: "v9"}, Rollback{Version: "v2", To: "v2"},
		Pause{"v1"}, ApplyFleet{File: s.Fleet, Initial: "v9"}, DeleteModel{"v9"}, RevokeToken{"nobody"},
		// These lack a reason.
		Advance{Version: "v2"}, Excuse{"v2", "p2"}, Republish{"v1", "v1b"},
	} {
		if change, _, err := s.Decide(Request{Command: c}); change != nil || !errors.Is(err, ErrBadInput) {
			t.Errorf("%T%.60v gives %v", c, c, err)
		}
	}
}

func TestNewerFormatsAreRefused(t *testing.T) {
	newer := []byte(`{"format": 2, "body": {"epoch": "of another type"}}`)
	_, stateErr := DecodeState(newer)
	_, changeErr := DecodeChange(newer)
	if !errors.Is(stateErr, ErrNewerFormat) || !errors.Is(changeErr, ErrNewerFormat) {
		t.Error(stateErr, changeErr)
	}
}

// BenchmarkRollback decides, encodes and applies a rollback in mid-rollout, and builds every plan, for 30,000 nodes.
func BenchmarkRollback(b *testing.B) {
	s := release(b, founded(b, grid(240, 25)), "v2", gate.Evidence{})
	s = commit(b, s, publish("v3"), start(b, "version: v3"))
	for _, v := range []plan.Version{"v3", "v2"} {
		b.Run(string(v), func(b *testing.B) {
			for b.Loop() {
				change, _, _ := s.Decide(request(Rollback{Version: v}))
				data, _ := change.Encode()
				next, _ := s.Apply(change)
				for _, p := range next.Fleet.Plants {
					next.Plan(p.ID)
				}
				b.ReportMetric(float64(len(data)), "log-bytes")
			}
		})
	}
}

func TestAConfirmationCoversNoNodeThatJoinedSinceItWasCounted(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), Rollback{Version: "v2"})
	counted := request(Confirmed{Version: "v2", On: []fleet.Scope{"p1"}, Count: 5, Nodes: 5, Epoch: s.Epoch})
	if _, _, err := s.Enact(counted); err != nil {
		t.Fatal(err)
	}
	if after, _, err := commit(t, s, ApplyFleet{File: fleetFile(t, grid(1, 2))}).Enact(counted); err == nil {
		t.Errorf("a new line counts as confirmed: %+v", after.Withdrawn["v2"])
	}
}
