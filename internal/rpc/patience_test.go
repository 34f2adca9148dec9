package rpc

import (
	"context"
	"errors"
	"net"
	"net/http/httptrace"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/platform/clock"
	"kestrel/internal/timing"
)

func TestPatienceLastsAsLongAsAConnectionIsBeingMade(t *testing.T) {
	const work = time.Minute
	steps := []func(*httptrace.ClientTrace){
		func(c *httptrace.ClientTrace) { c.ConnectDone("tcp", "", nil) },
		func(c *httptrace.ClientTrace) { c.TLSHandshakeStart() },
		func(c *httptrace.ClientTrace) { c.GotConn(httptrace.GotConnInfo{}) },
	}
	for taken, want := range []time.Duration{timing.Reply, timing.Exchange, timing.Exchange, work + timing.MaxRoundTrip} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := WithPatience(t.Context(), work)
			defer cancel()
			for _, step := range steps[:taken] {
				time.Sleep(timing.MaxRoundTrip)
				step(httptrace.ContextClientTrace(ctx))
			}
			last := time.Now()
			<-ctx.Done()
			if waited := time.Since(last); waited != want {
				t.Errorf("after %d steps it waited %v, want %v", taken, waited, want)
			}
		})
	}
}

func TestAskInTurn(t *testing.T) {
	refusal := errors.New("refused")
	ask := func(ctx context.Context, addr string) (string, error) {
		switch addr {
		case "frozen":
			<-ctx.Done()
			return "", ctx.Err()
		case "dead":
			return "", errors.New("down")
		case "refusing":
			return "", refusal
		case "far":
			clock.Sleep(ctx, 10*time.Second)
		}
		return addr, ctx.Err()
	}
	for addrs, want := range map[string]struct {
		result string
		took   time.Duration
	}{
		"dead near":     {"near", 0},
		"frozen near":   {"near", time.Second},
		"far far dead":  {"far", 10 * time.Second},
		"refusing near": {"refused", 0},
		"dead dead":     {"dead: down\ndead: down", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got, err := AskInTurn(t.Context(), strings.Fields(addrs), time.Second, func(err error) bool { return errors.Is(err, refusal) }, ask)
			if err != nil {
				got = err.Error()
			}
			if took := time.Since(began); got != want.result || took != want.took {
				t.Errorf("%s: %q after %v, want %v", addrs, got, took, want)
			}
		})
	}
}

func TestALookupGetsTheResolversOwnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := WithPatience(t.Context(), time.Minute)
		defer cancel()
		silent := func(ctx context.Context, _ string) ([]string, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		go func() { _, _ = byName(silent, nil)(ctx, "tcp", "hq.example:7400") }()
		if time.Sleep(2 * timing.Reply); ctx.Err() != nil {
			t.Fatal("it has not waited for the third name server")
		}
		if <-ctx.Done(); !errors.Is(context.Cause(ctx), errNoAddress) {
			t.Errorf("it blames %v", context.Cause(ctx))
		}
	})
}

func TestADeadAddressOfANameCostsOnlyAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lookup := func(context.Context, string) ([]string, error) { return []string{"192.0.2.1", "192.0.2.2"}, nil }
		dial := byName(lookup, func(ctx context.Context, _, addr string) (net.Conn, error) {
			if addr == "192.0.2.1:7401" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			conn, _ := net.Pipe()
			return conn, nil
		})
		ctx, cancel := WithPatience(t.Context(), time.Minute)
		defer cancel()
		if _, err := dial(ctx, "tcp", "agent.plant.example:7401"); err != nil {
			t.Error(err)
		}
	})
}
