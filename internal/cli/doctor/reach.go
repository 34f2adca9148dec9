package doctor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
	"kestrel/internal/timing"
)

const (
	patience = 8 * time.Second
	// maxSkew is far below what certificates bear. Beyond it, the times in histories and traces mislead.
	maxSkew = time.Minute
)

// group is a list of machines to call.
type group struct {
	role        pki.Role
	addrs       []string
	tls         *tls.Config
	proxy       *url.URL
	path, token string
	// ordered says that each machine's number must be its place in the list.
	ordered bool
	// self is the caller's own number in the list, or zero.
	self int
}

// answer is what came of one call.
type answer struct {
	err     error
	peer    pki.Name
	status  int
	refusal error
	// skew is how far the local clock is ahead of the peer's.
	skew time.Duration
}

// reach calls each machine, compares clocks, and returns the answers of those that it reached.
func (r *Report) reach(ctx context.Context, g group) (reached []answer) {
	answers := make([]answer, len(g.addrs))
	var calls sync.WaitGroup
	for i, addr := range g.addrs {
		calls.Go(func() { answers[i] = g.call(ctx, addr) })
	}
	calls.Wait()
	via := ""
	if g.proxy != nil {
		via = " through the proxy " + g.proxy.Host
	}
	for i, a := range answers {
		switch {
		case a.err != nil && i+1 == g.self:
			r.add(Warn, "reach", fmt.Sprintf("%s%s, which is this machine: %v", g.addrs[i], via, a.err), "if its service runs, others cannot reach it either: "+g.advise(a.err))
		case a.err != nil:
			r.add(Fail, "reach", fmt.Sprintf("%s%s: %v", g.addrs[i], via, a.err), g.advise(a.err))
		case g.ordered && a.peer.Number() != i+1:
			r.add(Fail, "reach", fmt.Sprintf("%s is number %d in the list, but %s answers there", g.addrs[i], i+1, a.peer), "list them in the order of their names, on every machine")
		case !g.ordered && slices.ContainsFunc(answers[:i], func(earlier answer) bool { return earlier.peer == a.peer }):
			r.add(Fail, "reach", fmt.Sprintf("%s answers at %s, and at an earlier address of the list too", a.peer, g.addrs[i]), "give each machine an address of its own")
		default:
			r.ok("reach", "%s answers at %s%s", a.peer, g.addrs[i], via)
			if i+1 != g.self {
				reached = append(reached, a)
			}
		}
	}
	if g.role == pki.Site {
		r.unlistedAgents(ctx, g, answers)
	}
	r.clock(reached)
	return reached
}

// unlistedAgents objects to a list that is shorter than the plant's. An agent of release 5 does not say how long that is.
func (r *Report) unlistedAgents(ctx context.Context, g group, answers []answer) {
	if len(g.addrs) >= pki.MaxAgents || answers[0].err != nil {
		return
	}
	ctx, cancel := rpc.WithPatience(ctx, patience-timing.MaxRoundTrip)
	defer cancel()
	client := rpc.NewBulkClient(g.tls, g.proxy)
	defer client.CloseIdleConnections()
	names, err := rpc.Call[[]string](ctx, client, g.addrs[0], rpc.PathAgents, struct{}{})
	if err != nil || len(names) <= len(g.addrs) {
		return
	}
	verdict := Warn // a person's commands say so when one agent's answer is not enough
	if g.ordered {
		verdict = Fail
	}
	r.add(verdict, "configuration", fmt.Sprintf("the file lists one site agent, and the plant has %s", strings.Join(names, " and ")),
		"list both under `agents`; if one is gone for good, revoke it")
}

func (g group) call(ctx context.Context, addr string) answer {
	ctx, cancel := rpc.WithPatience(ctx, patience-timing.MaxRoundTrip)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+addr+g.path, nil)
	if err != nil {
		return answer{err: err}
	}
	req.Header.Set("Authorization", "Bearer "+g.token)
	client := rpc.NewBulkClient(g.tls, g.proxy)
	defer client.CloseIdleConnections()
	resp, err := client.Transport.RoundTrip(req)
	if err != nil {
		return answer{err: err}
	}
	defer resp.Body.Close()
	a := answer{peer: pki.Peer(resp.TLS), status: resp.StatusCode, refusal: rpc.ReadError(resp)}
	if theirs, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
		a.skew = time.Since(theirs).Truncate(time.Second)
	}
	return a
}

func (g group) advise(err error) string {
	_, unknownHost := errors.AsType[*net.DNSError](err)
	op, network := errors.AsType[*net.OpError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, plainText := errors.AsType[tls.RecordHeaderError](err)
	atProxy := network && op.Op == "proxyconnect"
	switch {
	case atProxy && untrusted:
		return "name the proxy as its certificate does, and add the company's CA to this machine's certificates or to SSL_CERT_FILE"
	case atProxy && plainText:
		return "this proxy does not speak TLS: write it as http://HOST:PORT"
	case atProxy:
		return "the proxy itself is out of reach: check its address in the configuration"
	case errors.Is(err, pki.ErrDates):
		return "if that is not today's date, set this machine's clock; otherwise set the other machine's, and restart it"
	case errors.Is(err, pki.ErrRevoked):
		return "replace that machine"
	case errors.Is(err, pki.ErrStranger):
		return "check the address, and that nothing on the way opens TLS connections to inspect them"
	case unknownHost:
		return "check the host name and the name servers, or give an IP address"
	case errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Sprintf("nothing listens there: start 'kestrel %s' on that machine, or correct the port", g.role)
	case g.proxy != nil:
		return "check that the other machine runs, and that the proxy takes this user and allows CONNECT to that port"
	}
	return "check that the other machine runs, and that firewalls let TCP through to that port; behind a proxy, the file needs `proxy`"
}

func (r *Report) clock(reached []answer) {
	if len(reached) == 0 {
		return
	}
	worst := reached[0]
	for _, a := range reached {
		if a.skew.Abs() > worst.skew.Abs() {
			worst = a
		}
	}
	if worst.skew.Abs() <= maxSkew {
		r.ok("clock", "within %s of those that answered", worst.skew.Abs()+time.Second)
		return
	}
	side := "ahead of"
	if worst.skew < 0 {
		side = "behind"
	}
	r.add(Warn, "clock", fmt.Sprintf("%s %s %s", worst.skew.Abs(), side, worst.peer), "synchronise the wrong one: timedatectl set-ntp true")
}
