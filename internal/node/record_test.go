package node

import (
	"errors"
	"testing"
	"time"

	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

func TestRecordSaysWhatEachVersionDid(t *testing.T) {
	said := func(v plan.Version, ms time.Duration, err error) *opinion {
		o := &opinion{slot: &slot{version: v}, done: make(chan struct{}), at: ms * time.Millisecond, err: err}
		close(o.done)
		return o
	}
	failure := errors.New("failure")
	serves := swap.Duty{Version: "v2", Second: "v1", Newer: "v2", Rollout: 5}
	shadow := swap.Duty{Version: "v1", Second: "v2", Newer: "v2", Rollout: 5}
	keptBack := swap.Duty{Version: "v1", Newer: "v2", Rollout: 5}
	for name, c := range map[string]struct {
		duty     swap.Duty
		opinions []*opinion
		want     part.Record
	}{
		"both late": {serves, []*opinion{said("v2", 90, nil), said("v1", 91, nil)},
			part.Record{Version: "v2", Other: "v1", Candidate: part.VerdictSide, Rollout: 5, Late: true, BaselineLate: true}},
		"late in shadow": {shadow, []*opinion{said("v1", 10, nil), said("v2", 90, nil)},
			part.Record{Version: "v1", Other: "v2", Candidate: part.OtherSide, Rollout: 5, Late: true}},
		"skipped in shadow": {shadow, []*opinion{said("v1", 90, nil)},
			part.Record{Version: "v1", Other: "v2", Candidate: part.OtherSide, Rollout: 5, BaselineLate: true, Skipped: true}},
		"the baseline stands in": {serves, []*opinion{said("v2", 1, failure), said("v1", 10, nil)},
			part.Record{Version: "v1", Other: "v2", Candidate: part.OtherSide, Rollout: 5, Failed: true}},
		"the baseline fails": {serves, []*opinion{said("v2", 10, nil), said("v1", 1, failure)},
			part.Record{Version: "v2", Other: "v1", Candidate: part.VerdictSide, Rollout: 5, BaselineFailed: true}},
		"kept back": {keptBack, []*opinion{said("v1", 90, nil)}, part.Record{Version: "v1", Rollout: 5, BaselineLate: true}},
		"fails alone": {swap.Duty{Version: "v2", Newer: "v2", Rollout: 5}, []*opinion{said("v2", 1, failure)},
			part.Record{Other: "v2", Candidate: part.OtherSide, Rollout: 5, Failed: true}},
		"a damaged frame": {swap.Duty{Version: "v2", Newer: "v2", Rollout: 5}, []*opinion{said("v2", 1, runtime.ErrDamagedFrame)}, part.Record{}},
		"a doubtful frame": {swap.Duty{Version: "v2", Newer: "v2", Rollout: 5}, []*opinion{said("v2", 1, runtime.ErrDoubtfulFrame)},
			part.Record{Other: "v2", Candidate: part.OtherSide, Rollout: 5, Failed: true}},
		"refused alone": {serves, []*opinion{said("v2", 1, runtime.ErrBusy), said("v1", 10, nil)},
			part.Record{Other: "v2", Candidate: part.OtherSide, Rollout: 5, Failed: true}},
		"both refuse": {serves, []*opinion{said("v2", 1, runtime.ErrBusy), said("v1", 1, runtime.ErrBusy)},
			part.Record{Other: "v2", Candidate: part.OtherSide, Rollout: 5, Failed: true, BaselineFailed: true}},
		"the baseline refuses": {shadow, []*opinion{said("v1", 1, runtime.ErrBusy), said("v2", 10, nil)},
			part.Record{Other: "v2", Candidate: part.OtherSide, Rollout: 5, BaselineFailed: true}},
		"late for its upload": {serves, []*opinion{said("v2", 55, nil), said("v1", 10, nil)},
			part.Record{Version: "v2", Other: "v1", Candidate: part.VerdictSide, Rollout: 5, Late: true}},
		"both fail": {serves, []*opinion{said("v2", 1, failure), said("v1", 1, failure)}, part.Record{}},
	} {
		j := &job{duty: c.duty, opinions: c.opinions, first: c.opinions[0], record: part.Record{Version: c.want.Version}}
		j.duty.Deadline, j.given = 80*time.Millisecond, j.opinionOf(c.want.Version)
		j.Upload = 40 * time.Millisecond
		if len(c.opinions) > 1 {
			j.second = c.opinions[1]
		}
		got, kept := j.fullRecord()
		got.Time = time.Time{}
		if got != c.want || kept != (c.want != part.Record{}) {
			t.Errorf("%s: got %+v, %v", name, got, kept)
		}
	}
}
