package hq

import (
	"context"
	"reflect"
	"testing"

	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
)

func TestAWavePassesOnlyByADecisionFromAfterAWrite(t *testing.T) {
	pass := rollout.Request{Command: rollout.Judgement{Decision: gate.Decision{Outcome: gate.Advance}}}
	withdraw := rollout.Request{Command: rollout.Rollback{Version: "v2"}}
	for name, test := range map[string]struct {
		before, after, want []rollout.Request
		write               error
		writes              int
	}{
		"the disks work":               {before: []rollout.Request{pass}, after: []rollout.Request{pass}, want: []rollout.Request{pass}, writes: 1},
		"a node died during the write": {before: []rollout.Request{pass}, writes: 1},
		"the disks hang":               {before: []rollout.Request{pass, withdraw}, write: context.DeadlineExceeded, want: []rollout.Request{withdraw}, writes: 1},
		"a rollback waits for none":    {before: []rollout.Request{withdraw}, want: []rollout.Request{withdraw}},
	} {
		due, writes := test.before, 0
		got := dueAfterWrite(func() []rollout.Request { return due }, func() error {
			due = test.after
			writes++
			return test.write
		})
		if !reflect.DeepEqual(got, test.want) || writes != test.writes {
			t.Errorf("%s: after %d writes, %v are due", name, writes, got)
		}
	}
}
