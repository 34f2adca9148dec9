package swap

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestAnOlderAgentsNoticeOfAWithdrawalNeverLapses(t *testing.T) {
	s := serving(t, twoSlots)
	s.hear(poll.Answer{Notice: &poll.Notice{Epoch: 2, Suspect: true}}, nil)
	s.wait(time.Hour)
	// The agent is back, on an old disk.
	s.hear(poll.Answer{View: poll.View{Epoch: 1}}, nil)
	if d := s.orders.Duty; d.Version != "v1" || !d.Reinspect {
		t.Errorf("the node has the duty %+v", d)
	}
}

func TestANodeObeysThePlantsRollbackFromAnAgentOfTheFirstRelease(t *testing.T) {
	s := onV2(t)
	sent := plan.Locals{{Kind: plan.OperatorRollback, Version: "v2"}, {Kind: plan.StartNode, Boot: 7}}
	s.hear(poll.Answer{Locals: sent}, nil)
	s.serves("v1")
	if repeated := s.node.Poll(s.now, 0).Poll.Locals; !slices.Equal(repeated, sent) {
		t.Errorf("it repeats %v, so the agent would answer every poll at once", repeated)
	}
	s.boot()
	s.loads("v1")
	s.loading("")
}

func TestANodeRepeatsTheRetreatOfAnAgentOfTheFirstRelease(t *testing.T) {
	s := onV2(t)
	var answer poll.Answer
	if err := json.Unmarshal([]byte(`{"view": {"boot": 1, "retreat": "v1"}}`), &answer); err != nil {
		t.Fatal(err)
	}
	s.hear(answer, nil)
	if said, _ := json.Marshal(s.node.Poll(s.now, 0).Poll.Seen); !strings.Contains(string(said), `"retreat":"v1"`) {
		t.Errorf("it has seen %s, so the agent would never send the plan", said)
	}
}
