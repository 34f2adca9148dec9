package relay

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plant/poll"
)

func TestAnAgentTakesACapBackAtOnce(t *testing.T) {
	now, lines := time.Hour, map[fleet.LineID][]poll.Comparison{"p01/l01": {{Version: "v2", Since: 2, Baseline: "v1"}}}
	a := New(0, 1, 1, 1, Memory{})
	a.MayCap(now, lines)
	p := poll.Poll{Statement: poll.Statement{Report: health.Node{ID: "p01/l01/n1", Boot: 1, Seq: 1}}}
	first, _ := a.Answer(now, a.Hear(now, p))
	if len(first.MayCap) != 1 {
		t.Fatalf("the answer is %+v", first)
	}
	// A node of release 5 repeats only the view.
	p.Seen = first.View
	if _, due := a.Answer(now, a.Hear(now, p)); due <= now {
		t.Error("a node that knows of no caps is answered without a pause")
	}
	p.MayCap = first.MayCap
	waiting := a.Hear(now, p)
	if _, due := a.Answer(now, waiting); due <= now {
		t.Error("a node that has the news is answered without a pause")
	}
	if late, _ := a.Answer(now+time.Minute, waiting); len(late.MayCap) > 0 {
		t.Error("the cap stands although the agent no longer looks at the labels")
	}
	before, _ := a.News()
	a.MayCap(now, nil)
	after, _ := a.News()
	if answer, due := a.Answer(now, waiting); len(answer.MayCap) > 0 || due > now || after == before {
		t.Errorf("after a suspicion the answer is %+v, and due at %v", answer, due)
	}
}
