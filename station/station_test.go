package station_test

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/oip"
	"kestrel/station"
)

// patient makes hedging so late that a loaded machine never sets it off.
var patient = station.Options{Deadline: time.Minute}

type node struct {
	server *httptest.Server
	asked  atomic.Int64
	// before runs ahead of the nth verdict, and may refuse it.
	before func(n int64) error
}

func (n *node) Serving() (string, bool) { return "v1", true }

func (n *node) Judge(_ context.Context, part string, _ oip.Tensor) (oip.Verdict, error) {
	count := n.asked.Add(1)
	if n.before != nil {
		if err := n.before(count); err != nil {
			return oip.Verdict{}, err
		}
	}
	return oip.Verdict{Part: part, Version: "v1", Node: n.server.URL}, nil
}

func start(t *testing.T, options station.Options, nodes ...*node) *station.Line {
	t.Helper()
	var urls []string
	for _, n := range nodes {
		n.server = httptest.NewServer(oip.Handler(n))
		t.Cleanup(n.server.Close)
		urls = append(urls, n.server.URL)
	}
	options.Line = "p01/l01"
	line, err := station.New(urls, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(line.Close)
	return line
}

func judge(t *testing.T, line *station.Line, parts int) (last oip.Verdict) {
	t.Helper()
	for i := range parts {
		var err error
		if last, err = line.Judge(t.Context(), strconv.Itoa(i), oip.Bytes([]byte("x"))); err != nil {
			t.Fatal(err)
		}
	}
	return last
}

func refusing(int64) error { return errors.New("swapping") }

func frozen(t *testing.T) *node {
	return &node{before: func(int64) error { <-t.Context().Done(); return nil }}
}

func TestPartsAreSpreadEvenly(t *testing.T) {
	nodes := []*node{{}, {}, {}}
	judge(t, start(t, patient, nodes...), 30)
	for i, n := range nodes {
		if n.asked.Load() != 10 {
			t.Errorf("node %d got %d of 30 parts", i, n.asked.Load())
		}
	}
}

func TestANodeThatStandsInForAMateDoesNotGetTheNextPartToo(t *testing.T) {
	line := start(t, patient, &node{before: refusing}, &node{}, &node{})
	if first, second := judge(t, line, 1), judge(t, line, 1); first.Node == second.Node {
		t.Errorf("%s got both", first.Node)
	}
}

func TestRefusingAndDeadNodesCostNoPart(t *testing.T) {
	dead, good := &node{}, &node{}
	line := start(t, patient, &node{before: refusing}, dead, good)
	dead.server.Close()
	judge(t, line, 20)
	if good.asked.Load() != 20 {
		t.Errorf("the good node got %d of 20 parts", good.asked.Load())
	}
}

func TestANodeThatRecoversGetsPartsAgain(t *testing.T) {
	flaky := &node{before: failsFirst}
	line := start(t, patient, flaky, &node{})
	for deadline := time.Now().Add(time.Minute); judge(t, line, 1).Node != flaky.server.URL; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the node was never used again")
		}
	}
}

func failsFirst(n int64) error {
	if n == 1 {
		return refusing(n)
	}
	return nil
}

func TestALoneNodeIsAskedAgainWithinTheDeadline(t *testing.T) {
	lone := &node{before: failsFirst}
	judge(t, start(t, station.Options{Deadline: 6 * time.Second}, lone), 1)
	if lone.asked.Load() != 2 {
		t.Errorf("asked %d times", lone.asked.Load())
	}
}

func TestALineThatCannotJudgeSaysSo(t *testing.T) {
	line := start(t, station.Options{Timeout: 100 * time.Millisecond}, &node{before: refusing}, frozen(t))
	if _, err := line.Judge(t.Context(), "A", oip.Bytes([]byte("x"))); !errors.Is(err, station.ErrNoVerdict) {
		t.Errorf("got %v", err)
	}
}

func TestBadInputGoesToNoLineMate(t *testing.T) {
	mate := &node{}
	line := start(t, patient, &node{before: func(int64) error { return fmt.Errorf("too dark: %w", oip.ErrBadInput) }}, mate)
	if _, err := line.Judge(t.Context(), "A", oip.Bytes([]byte("x"))); !errors.Is(err, oip.ErrBadInput) || mate.asked.Load() != 0 {
		t.Errorf("got %v, and the mate was asked %d times", err, mate.asked.Load())
	}
}

func TestNewRefusesWhatIsNoURL(t *testing.T) {
	for _, nodes := range [][]string{nil, {"127.0.0.1:8000"}, {"localhost:8000"}, {""}} {
		if _, err := station.New(nodes, station.Options{Line: "p01/l01"}); err == nil {
			t.Errorf("%q was accepted", nodes)
		}
	}
}

func TestAConnectionThatTheNodeClosedCostsNoAttempt(t *testing.T) {
	options := patient
	options.Trace = func(string, string) func(oip.Verdict, error) {
		return func(_ oip.Verdict, err error) {
			if err != nil {
				t.Error(err)
			}
		}
	}
	lone := &node{}
	line := start(t, options, lone)
	judge(t, line, 1)
	lone.server.CloseClientConnections()
	judge(t, line, 1)
}

// The first node is out when it is asked, and by the time that the second has said the same, it is back.
func TestNodesThatSwapInTurnCostNoPartOnASlowStation(t *testing.T) {
	const deadline = 100 * time.Millisecond
	var back atomic.Bool
	first := &node{before: func(n int64) error {
		if back.Load() {
			return nil
		}
		return refusing(n)
	}}
	second := &node{before: func(n int64) error {
		time.Sleep(2 * deadline)
		back.Store(true)
		return refusing(n)
	}}
	judge(t, start(t, station.Options{Deadline: deadline, Timeout: time.Minute}, first, second), 1)
}

func TestNoVerdictNamesEachNodesReason(t *testing.T) {
	busy, swapping := &node{before: func(int64) error { return oip.ErrBusy }}, &node{before: refusing}
	line := start(t, station.Options{Deadline: 2 * time.Second, Timeout: time.Minute}, busy, swapping)
	_, err := line.Judge(t.Context(), "1", oip.Bytes([]byte("x")))
	if !errors.Is(err, station.ErrNoVerdict) || !errors.Is(err, oip.ErrBusy) || strings.Count(err.Error(), "swapping") != 1 {
		t.Errorf("got %v", err)
	}
}
