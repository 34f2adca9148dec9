package journal

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

func TestAStartThatItsDiskRefusesIsWithTheMachineThatLetsItJudge(t *testing.T) {
	var told atomic.Bool
	mux := http.NewServeMux()
	mux.Handle(pathStart, rpc.Handle(func(context.Context, pki.Name, part.Start) (struct{}, error) {
		told.Store(true)
		return struct{}{}, nil
	}))
	mux.Handle(part.PathShip, rpc.Handle(func(_ context.Context, _ pki.Name, s part.Shipment) (part.Receipt, error) {
		told.CompareAndSwap(false, len(s.Blocks) > 0)
		return part.Receipt{Run: 1}, nil
	}))
	other := httptest.NewTLSServer(mux)
	defer other.Close()
	addr, unwritable := other.Listener.Addr().String(), filepath.Join(t.TempDir(), "identity")
	if err := os.Symlink("nowhere/at/all", unwritable); err != nil {
		t.Fatal(err)
	}
	for name, leave := range map[string]func(*Journal){
		"a node":   func(j *Journal) { j.LeaveStartWithNode(t.Context(), addr) },
		"an agent": func(j *Journal) { j.LeaveStartWithAgent(t.Context(), 0) },
	} {
		for _, identity := range []string{unwritable, t.TempDir()} {
			j, err := Open(Options{Dir: t.TempDir(), Identity: identity, Node: "p01/l01/n1", Agents: []string{addr}, Client: other.Client()})
			if err != nil {
				t.Fatal(err)
			}
			told.Store(false)
			for range 30 { // a call may time out on a busy machine
				leave(j)
			}
			if want := identity == unwritable; told.Load() != want {
				t.Errorf("%s has been told: %t, want %t", name, told.Load(), want)
			}
		}
	}
}

func TestAnAgentThatReturnsWhileAStopWaitsForAFrozenDiskGetsTheLastBlock(t *testing.T) {
	var refused, hasLast atomic.Bool
	agent := httptest.NewTLSServer(rpc.Handle(func(_ context.Context, _ pki.Name, s part.Shipment) (part.Receipt, error) {
		for _, block := range s.Blocks {
			h, _ := part.DecodeHeader(block)
			if h.Last && !refused.Swap(true) {
				return part.Receipt{}, errors.New("down")
			}
			hasLast.CompareAndSwap(false, h.Last)
		}
		return part.Receipt{Run: 1}, nil
	}))
	defer agent.Close()
	j, err := Open(Options{Dir: t.TempDir(), Identity: t.TempDir(), Node: "p01/l01/n1", Agents: []string{agent.Listener.Addr().String()}, Client: agent.Client()})
	if err != nil {
		t.Fatal(err)
	}
	j.starts.turn <- struct{}{} // the writer waits for this for ever
	j.starts.unsaved.Store(true)
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if err := j.Run(ctx); err != nil || !hasLast.Load() {
		t.Errorf("the stop gives %v, and the agent lacks the last block", err)
	}
	for j.written.Load() == 0 { // the folder can go only after the writer's one write
		time.Sleep(time.Millisecond)
	}
}
