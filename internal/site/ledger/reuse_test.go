package ledger

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

func at(t time.Time) func(int, *part.Record) { return func(_ int, r *part.Record) { r.Time = t } }

func outsideARollout(_ int, r *part.Record) {
	r.Version, r.Other, r.Candidate, r.Rollout, r.Wave = "v1", "", part.NoSide, 0, 0
}

// allDefective labels the parts from..to-1 that were judged at the time, which may be zero.
func allDefective(from, to int, judged time.Time) []part.Label {
	labels := judgedAt(truth(from, to), judged)
	for i := range labels {
		labels[i].Defective = true
	}
	return labels
}

func judgedAt(labels []part.Label, judged time.Time) []part.Label {
	for i := range labels {
		labels[i].Judged = judged
	}
	return labels
}

func (p *plant) expectRefusal(labels []part.Label, want ...string) {
	p.Helper()
	resp := p.post(p.agents[0], part.PathLabels, plan.Labels, must(json.Marshal(part.Batch{Labels: labels})))
	defer resp.Body.Close()
	err := rpc.ReadError(resp)
	for _, text := range want {
		if resp.StatusCode != http.StatusConflict || !strings.Contains(err.Error(), text) {
			p.Fatalf("got %s, %v; want %q", resp.Status, err, text)
		}
	}
}

// awaitLabels is expect for labels that may still be on their way.
func (p *plant) awaitLabels(judged, labelled, defective int64, a *machine) {
	p.Helper()
	p.await("the labels", func() bool { return total(a).Labelled >= labelled })
	p.expect(judged, labelled, defective, a)
}

func TestALabelOfAReusedIDMustSayWhichPart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 2)
	today := time.Now()
	yesterday := today.Add(-24 * time.Hour)
	p.judge(0, 100, at(yesterday))
	p.settle(p.agents...)
	p.label(p.agents[0], allDefective(0, 50, time.Time{}))
	p.judge(0, 110, at(today.Add(-10*time.Minute)))
	p.judge(0, 110, at(today.Add(-5*time.Minute))) // the same parts
	p.expect(210, 50, 50, p.agents...)

	p.expectRefusal(truth(90, 110), `label 1: the id "A-0000090"`, `"judged"`, "10 of the batch's 20")
	p.expect(210, 60, 51, p.agents...)
	p.expectRefusal(allDefective(0, 10, today.Add(-3*time.Hour)), "names no part that was judged at")
	for range 2 {
		saved := p.label(p.agents[0], append(allDefective(50, 60, yesterday), allDefective(50, 60, today.Add(-9*time.Minute))...))
		if saved.Saved != 20 || saved.Contradicted != 0 {
			t.Errorf("got %+v", saved)
		}
		p.expect(210, 80, 71, p.agents...)
	}

	// Yesterday's part was defective, which says nothing of today's.
	for range 2 {
		if saved := p.label(p.agents[0], judgedAt(truth(0, 50), today.Add(-9*time.Minute))); saved.Contradicted != 0 {
			t.Errorf("got %+v", saved)
		}
		p.expect(210, 130, 76, p.agents...)
	}

	a := p.agents[1]
	want := a.counts()
	for _, lose := range []string{"index", ""} {
		a.stop()
		p.check(os.RemoveAll(filepath.Join(a.dir, lose)))
		p.start(a)
		if lose == "index" { // its own logs have everything, so its first counts are whole
			p.expect(210, 130, 76, a)
		}
		p.awaitLabels(210, 130, 76, a)
		for i, got := range a.counts() {
			if got.Key != want[i].Key || got.Counts.Total().Defective != want[i].Counts.Total().Defective {
				t.Errorf("without its %q the agent has %+v, want %+v", lose, got, want[i])
			}
		}
	}
}

func TestAPartThatCountsForNothingKeepsItsLabel(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.judge(0, 100, at(time.Now().Add(-24*time.Hour)), outsideARollout)
	p.settle(p.agents...)
	p.label(p.agents[0], allDefective(0, 50, time.Time{}))
	p.judge(0, 100, at(time.Now()))
	p.expect(100, 0, 0, p.agents...)
	p.expectRefusal(allDefective(50, 100, time.Time{}), "more than once")
	p.expect(100, 0, 0, p.agents...)
}

func TestALabelAheadOfItsRecordGoesToNoEarlierPart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	now := time.Now()
	p.judge(0, 100, at(now.Add(-time.Hour)), func(_ int, r *part.Record) { r.Reject, r.OtherReject = true, false })
	p.judge(0, 10, at(now))
	p.expect(110, 0, 0, p.agents...)
	p.judge(10, 20, at(now))
	p.expectRefusal(allDefective(10, 20, time.Time{}), "label 1")

	p.nodes[0].mute.Store(true)
	p.judge(20, 30, at(now))
	p.expectRefusal(allDefective(20, 30, time.Time{}), "a node that does not answer")
	p.label(p.agents[0], allDefective(20, 30, now))
	p.nodes[0].mute.Store(false)
	p.expect(130, 10, 10, p.agents...)
	if earlier := p.agents[0].counts()[0].Counts.OnlyCandidate; earlier.Judged != 100 || earlier.Labelled > 0 {
		t.Errorf("the earlier parts have labels: %+v", earlier)
	}
}

func TestReworkedPartsDoNotHoldUpLabelsWhileANodeIsOff(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	now := time.Now()
	p.judge(0, 100, at(now.Add(-time.Hour)))
	for n := range 20 {
		p.judge(n, n+1, at(now))
		p.judge(100+n, 101+n, at(now))
	}
	p.settle(p.agents...)
	p.nodes[0].mute.Store(true)
	p.judge(200, 210, at(now))
	p.label(p.agents[0], append(truth(50, 60), truth(200, 210)...))
	p.nodes[0].mute.Store(false)
	p.expect(150, 20, 2, p.agents...)
}

func TestTheLabelOfALostPartGoesToNoLaterOne(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	now := time.Now()
	p.judge(0, 10, at(now))
	p.settle(p.agents...)
	p.label(p.agents[0], allDefective(10, 20, time.Time{}))
	p.judge(0, 20, at(now.Add(time.Hour)))
	p.expect(30, 0, 0, p.agents...)
}

// The ids come round every four minutes, so the first parts with them pass for views of one, and take labels.
func TestIDsThatComeRoundTooSoonTakeOnlyExactLabelsAndRaiseAnAlarm(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, start := p.agents[0], time.Now().Add(-time.Hour)
	for lap := range 3 {
		p.judge(0, 100, at(start.Add(time.Duration(4*lap)*time.Minute)))
	}
	p.settle(a)
	p.label(a, allDefective(0, 10, time.Time{}))
	p.judge(0, 100, at(start.Add(12*time.Minute)))
	p.settle(a)
	p.expectRefusal(allDefective(10, 20, time.Time{}), "one part after another")
	p.expectRefusal(allDefective(10, 20, start.Add(time.Second)), "one part after another")
	p.judge(100, 110)
	p.label(a, truth(100, 110)) // the counts move again, without the labels that were taken back
	p.expect(410, 10, 1, a)
	p.label(a, allDefective(10, 20, start.Add(4*time.Minute)))
	p.expect(410, 20, 11, a)
	p.awaitWarning(a, "part ids on p01/l01 come round")
}

func (p *plant) awaitWarning(a *machine, text string) {
	p.Helper()
	p.await("the warning "+text, func() bool { return strings.Contains(strings.Join(a.ledger.Status().Warnings(), "\n"), text) })
}

// A counter of 16 bits at 40 parts a second.
func TestIDsThatComeRoundIn27MinutesTakeTheirOwnLabels(t *testing.T) {
	t.Parallel()
	const lap = 65536 * 25 * time.Millisecond
	p := newPlant(t, 2, 2)
	start := time.Now().Add(-2 * time.Hour)
	for i := range 4 {
		p.judge(0, 100, at(start.Add(time.Duration(i)*lap)), func(_ int, r *part.Record) { r.Reject, r.OtherReject = i == 2, i == 2 })
	}
	p.settle(p.agents...)
	p.expectRefusal(allDefective(0, 50, time.Time{}), "more than once")
	p.awaitWarning(p.agents[0], `send "judged"`)
	p.label(p.agents[0], allDefective(0, 50, start.Add(2*lap+9*time.Minute)))
	p.label(p.agents[0], allDefective(50, 100, start.Add(2*lap-9*time.Minute)))
	p.expect(400, 100, 100, p.agents...)
	for _, a := range p.agents {
		if got := a.counts()[0].Counts.Both; got.Defective != 100 {
			t.Errorf("the rejected parts have %+v", got)
		}
	}
}

func TestAContradictionIsNotCopiedAsAFirstLabel(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 10)
	p.settle(a, b)
	b.mute.Store(true) // it takes copies, but cannot pull
	must(a.ledger.serveCopy(t.Context(), b.name, part.Entries{Labels: legacy(truth(0, 10))}))
	p.label(a, allDefective(0, 10, time.Time{}))
	b.mute.Store(false)
	p.awaitLabels(10, 10, 1, b)
}

func TestASenderCanHaveEachRefusedLabelNamed(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.judge(0, 20, at(time.Now().Add(-time.Hour)))
	p.judge(10, 20, at(time.Now()))
	p.settle(p.agents...)
	resp := p.post(p.agents[0], part.PathLabels, plan.Labels, must(json.Marshal(part.Batch{Labels: truth(0, 12), Partial: true})))
	defer resp.Body.Close()
	var saved part.Saved
	p.check(json.NewDecoder(resp.Body).Decode(&saved))
	if resp.StatusCode != http.StatusOK || saved.Saved != 10 || len(saved.Refused) != 2 || saved.Refused[1].Label != 12 || !strings.Contains(saved.Refused[1].Why, id(11)) {
		t.Fatalf("got %s, %+v", resp.Status, saved)
	}
	p.expect(30, 10, 1, p.agents...)
}

// arrive gives a line's only agent ten parts' labels of release 3 and their records, one step after the other. A label is "undated", as
// from an agent that lacked its record, or "dated". A "wrong" one is dated, and says the opposite. An "old" step is of
// the parts that had the ids a day before, none of which was defective.
func (p *plant) arrive(from int, steps ...string) {
	p.Helper()
	a, now := p.agents[0], time.Now()
	for _, step := range steps {
		step, old := strings.CutPrefix(step, "old ")
		judged := now
		if old {
			judged = now.Add(-24 * time.Hour)
		}
		if step == "record" {
			p.judge(from, from+10, at(judged))
			p.settle(a)
			continue
		}
		var labels []part.Label
		for n := from; n < from+10; n++ {
			label := part.Label{Part: id(n), Line: "l01", Defective: !old && step != "wrong", Received: judged.Add(time.Second).UnixMilli()}
			if step != "undated" {
				label.Judged = judged
			}
			labels = append(labels, label)
		}
		must(a.ledger.serveCopy(p.Context(), a.name, part.Entries{Labels: legacy(labels)}))
	}
}

// plantThatReuses has counted 20 parts with 10 ids, or else 20 parts with ids of their own.
func plantThatReuses(t *testing.T, reuses bool) *plant {
	p := newPlant(t, 1, 1)
	p.judge(0, 10, at(time.Now().Add(-time.Hour)))
	second := 10
	if reuses {
		second = 0
	}
	p.judge(second, second+10, at(time.Now()))
	p.settle(p.agents...)
	return p
}

func TestALabelThatComesWithAndWithoutItsTimeIsOneLabel(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{
		"undated,dated,record", "dated,undated,record", "undated,record,dated", "dated,record,undated", "undated,wrong,record",
	} {
		for _, reuses := range []bool{false, true} {
			t.Run(fmt.Sprint(steps, " ", reuses), func(t *testing.T) {
				t.Parallel()
				p := plantThatReuses(t, reuses)
				a := p.agents[0]
				p.arrive(100, strings.Split(steps, ",")...)
				for range 2 {
					p.expect(30, 10, 10, a)
					if saved := p.label(a, allDefective(100, 110, time.Time{})); saved.Saved != 10 || saved.Contradicted != 0 {
						t.Errorf("got %+v", saved)
					}
					p.expect(30, 10, 10, a)
					a.stop()
					p.check(os.RemoveAll(filepath.Join(a.dir, "index")))
					p.start(a)
				}
			})
		}
	}
}

func TestWaitingLabelsOfTwoPartsWithOneIDEachGetTheirOwn(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{
		"new disk,old undated,dated,old record,record", "new disk,old undated,dated,record,old record",
		"new disk,undated,old dated,old record,record", "new disk,undated,old dated,record,old record",
		"undated,dated,old dated,old record,record", "undated,old dated,old record,record",
	} {
		steps, newDisk := strings.CutPrefix(steps, "new disk,")
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			// An agent with a new disk gets the other's log before it knows that the line reuses ids.
			p := plantThatReuses(t, !newDisk)
			p.arrive(100, strings.Split(steps, ",")...)
			p.expect(40, 20, 10, p.agents...)
			p.expectRefusal(allDefective(100, 110, time.Time{}), "more than once")
			if saved := p.label(p.agents[0], allDefective(100, 110, time.Now())); saved.Contradicted != 0 {
				t.Errorf("the later parts have the earlier ones' labels: %+v", saved)
			}
		})
	}
}
