package network

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/control"
)

const patience = 30 * time.Second

// rig is a network of hosts that are only listeners.
type rig struct {
	Client
	t         testing.TB
	listeners map[string]net.Listener
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRig(t testing.TB, link Link) *rig {
	listener := listen(t)
	config := Config{
		Endpoint: control.Endpoint{Addr: listener.Addr().String(), Secret: "secret"},
		Links:    map[fleet.PlantID]Link{"p01": link, "p02": link},
		Port:     Link{BitsPerSecond: 1e9, Queue: 10 * time.Millisecond},
	}
	r := &rig{Client: Client(config.Endpoint), t: t, listeners: map[string]net.Listener{}}
	for name, plant := range map[string]fleet.PlantID{"hq/1": "", "hq/2": "", "p01/site/1": "p01", "p01/l01/n1": "p01", "p02/site/1": "p02"} {
		r.listeners[name] = listen(t)
		config.Hosts = append(config.Hosts, Host{Name: name, Plant: plant, Addr: r.addr(name)})
	}
	var wg sync.WaitGroup
	wg.Go(func() { _ = Serve(t.Context(), listener, config) })
	t.Cleanup(wg.Wait)
	return r
}

func (r *rig) addr(name string) string { return r.listeners[name].Addr().String() }

// ask sends a CONNECT and does not wait for the answer.
func (r *rig) ask(from, secret, addr string) net.Conn {
	conn, err := net.Dial("tcp", r.Addr)
	must(r.t, err)
	r.t.Cleanup(func() { conn.Close() })
	_, err = fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\nProxy-Authorization: Basic %s\r\n\r\n",
		addr, base64.StdEncoding.EncodeToString([]byte(from+":"+secret)))
	must(r.t, err)
	return conn
}

func (r *rig) answer(conn net.Conn) int {
	must(r.t, conn.SetReadDeadline(time.Now().Add(patience)))
	resp, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodConnect}) //nolint:bodyclose // the body is the tunnel
	must(r.t, err)
	return resp.StatusCode
}

func (r *rig) connect(from, to string) (client, server net.Conn) {
	client = r.ask(from, r.Secret, r.addr(to))
	if status := r.answer(client); status != http.StatusOK {
		r.t.Fatalf("%s to %s: status %d", from, to, status)
	}
	server, err := r.listeners[to].Accept()
	must(r.t, err)
	r.t.Cleanup(func() { server.Close() })
	return client, server
}

func say(t testing.TB, conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	must(t, err)
}

func hear(t testing.TB, conn net.Conn, want string) {
	t.Helper()
	got := make([]byte, len(want))
	must(t, conn.SetReadDeadline(time.Now().Add(patience)))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		t.Fatalf("heard %.20q, %v; want %.20q", got, err, want)
	}
}

func hearNothing(t *testing.T, conn net.Conn) {
	t.Helper()
	must(t, conn.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v; want silence", n, err)
	}
}

func TestConnectsOnlyItsOwnHostsAlongRoutes(t *testing.T) {
	r := newRig(t, Link{})
	for _, c := range []struct {
		from, secret, addr string
		want               int
	}{
		{"p01/site/1", r.Secret, r.addr("hq/1"), 200},
		{"hq/2", r.Secret, r.addr("hq/1"), 200},
		{"p01/l01/n1", r.Secret, r.addr("p01/site/1"), 200},
		{"p01/site/1", "wrong", r.addr("hq/1"), 407},
		{"p01/site/1", r.Secret, listen(t).Addr().String(), 403},
		{"stranger", r.Secret, r.addr("hq/1"), 403},
		{"hq/1", r.Secret, r.addr("p01/site/1"), 403},
		{"p02/site/1", r.Secret, r.addr("p01/site/1"), 403},
	} {
		if got := r.answer(r.ask(c.from, c.secret, c.addr)); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
	if err := (Client{Addr: r.Addr, Secret: "wrong"}).Heal(t.Context(), "*"); err == nil {
		t.Error("another lab could steer the network")
	}
}

func TestLinkIsNoFasterThanItsRateAndCountsPayload(t *testing.T) {
	r := newRig(t, Link{BitsPerSecond: 40e6, RTT: 100 * time.Millisecond, Queue: 20 * time.Millisecond})
	client, server := r.connect("p01/site/1", "hq/1")
	start, body := time.Now(), string(slices.Repeat([]byte("0123456789"), 100_000))
	say(t, client, "get")
	hear(t, server, "get")
	go func() {
		_, _ = io.WriteString(server, body)
		server.Close()
	}()
	if got, err := io.ReadAll(client); err != nil || string(got) != body {
		t.Fatalf("got %d bytes, %v", len(got), err)
	}
	if took := time.Since(start); took < 299*time.Millisecond {
		t.Errorf("a round trip and 200 ms of wire time took %v", took)
	}
	status, err := r.Status(t.Context())
	must(t, err)
	used, idle := status.Links["p01"], status.Links["p02"]
	if used.BytesToPlant != 1e6 || used.BytesToHost["p01/site/1"] != 1e6 || used.BytesToHQ != 3 || idle.BytesToPlant != 0 {
		t.Errorf("counters %+v", status.Links)
	}
}

func TestQueueBoundsTheWaitAndSlowestWireSetsTheRate(t *testing.T) {
	const length = 100 * time.Millisecond
	link, uplink := newQueue(Link{BitsPerSecond: 100e6, Queue: length}), newQueue(Link{BitsPerSecond: 50e6, Queue: length})
	p := path{queues: []*queue{link, uplink}}
	start := time.Now()
	now, arrive := start, start
	for range 2000 {
		arrive, now = p.send(now, p.segmentSize())
	}
	if took := arrive.Sub(start); (took - 2*time.Second).Abs() > time.Millisecond {
		t.Errorf("12.5 MB at 50 Mbps took %v", took)
	}
	if small, _ := p.send(now, 100); (small.Sub(now) - length).Abs() > time.Millisecond {
		t.Errorf("a small message waited %v", small.Sub(now))
	}
}

func TestBlackholeHoldsBytesAndDialsUntilHealed(t *testing.T) {
	r := newRig(t, Link{})
	client, server := r.connect("p01/site/1", "hq/1")
	other, otherServer := r.connect("p02/site/1", "hq/1")
	node, agent := r.connect("p01/l01/n1", "p01/site/1")
	must(t, r.Cut(t.Context(), Cut{Name: "p01", Side: []fleet.Scope{"p01"}, In: true}))

	say(t, server, "old plan")
	must(t, server.(*net.TCPConn).CloseWrite())
	dialling := r.ask("p01/site/1", r.Secret, r.addr("hq/2"))
	for from, to := range map[net.Conn]net.Conn{client: server, otherServer: other, agent: node} {
		say(t, from, "open")
		hear(t, to, "open")
	}
	hearNothing(t, client)
	hearNothing(t, dialling)

	must(t, r.Heal(t.Context(), "p01"))
	hear(t, client, "old plan")
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("after the held bytes: %v", err)
	}
	if status := r.answer(dialling); status != http.StatusOK {
		t.Errorf("the held dial ended with %d", status)
	}
}

func TestResetEndsConnectionsAndRefusesDials(t *testing.T) {
	r := newRig(t, Link{})
	client, server := r.connect("hq/2", "hq/1")
	must(t, r.Cut(t.Context(), Cut{Name: "hq/1", Side: []fleet.Scope{"hq/1"}, Reset: true}))
	for _, conn := range []net.Conn{client, server} {
		must(t, conn.SetReadDeadline(time.Now().Add(patience)))
		if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("read across a reset: %v", err)
		}
	}
	if status := r.answer(r.ask("p01/site/1", r.Secret, r.addr("hq/1"))); status != http.StatusBadGateway {
		t.Errorf("a dial across a reset ended with %d", status)
	}
	r.connect("p01/site/1", "hq/2")
	must(t, r.Heal(t.Context(), "*"))
	r.connect("hq/2", "hq/1")
}

// BenchmarkLink reports how true a link is to its rate, and how long a small message takes behind four downloads.
func BenchmarkLink(b *testing.B) {
	for _, rate := range []int64{20e6, 100e6, 1e9} {
		b.Run(fmt.Sprintf("%dMbps", rate/1e6), func(b *testing.B) {
			const flows, rtt = 4, 30 * time.Millisecond
			r := newRig(b, Link{BitsPerSecond: rate, RTT: rtt, Queue: 100 * time.Millisecond})
			client, server := r.connect("p01/site/1", "hq/1")
			body := make([]byte, 3*rate/8/flows)
			var ends [flows][2]net.Conn
			for i := range ends {
				ends[i][0], ends[i][1] = r.connect("p01/site/1", "hq/1")
			}
			for b.Loop() {
				downloading, done := context.WithCancel(b.Context())
				var downloads, pings sync.WaitGroup
				start, worst := time.Now(), time.Duration(0)
				for _, end := range ends {
					downloads.Go(func() { _, _ = end[1].Write(body) })
					downloads.Go(func() { _, _ = io.CopyN(io.Discard, end[0], int64(len(body))) })
				}
				pings.Go(func() {
					for downloading.Err() == nil {
						sent := time.Now()
						say(b, server, "plan")
						hear(b, client, "plan")
						worst = max(worst, time.Since(sent))
					}
				})
				downloads.Wait()
				b.ReportMetric((time.Since(start)-rtt/2).Seconds()/3, "x-wire-time")
				done()
				pings.Wait()
				b.ReportMetric(float64((worst - rtt/2).Milliseconds()), "worst-wait-ms")
			}
		})
	}
}
