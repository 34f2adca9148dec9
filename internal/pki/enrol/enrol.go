// Package enrol gets a site agent or node its first certificate, and each next one. An agent asks HQ, and a node asks
// its agents, which pass the request on.
package enrol

import (
	"context"
	"crypto"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/timing"
)

const (
	// headStart is how long one machine has a request to itself, before the next is asked too. A repeat is harmless.
	headStart = timing.MaxRoundTrip
	// agentWork lets an agent reach the last of five replicas.
	agentWork = 4*headStart + timing.FirstByte + api.Patience
	// maxRetry is the longest pause while a renewal is due.
	maxRetry = time.Minute
)

// Upstream is whom a machine asks for its certificate.
type Upstream struct {
	Role  pki.Role
	Addrs []string
	Proxy *url.URL
}

// UpstreamOf returns HQ's replicas for an agent, and the agents for a node.
func UpstreamOf(cfg config.Machine, role pki.Role) Upstream {
	if role == pki.Node {
		return Upstream{pki.Site, cfg.Agents, cfg.LANProxy()}
	}
	return Upstream{pki.HQ, cfg.Replicas, cfg.HQProxy()}
}

// Ask sends the enrolment to each address in turn, until one grants or refuses it.
func (u Upstream) Ask(ctx context.Context, client *http.Client, e rpc.Enrolment) (pki.Grant, error) {
	return Call[pki.Grant](ctx, u, client, rpc.PathEnrol, e)
}

// Call makes a call at each address in turn, until one answers or refuses it.
func Call[Out any](ctx context.Context, u Upstream, client *http.Client, path string, in any) (Out, error) {
	work := api.Patience
	if u.Role == pki.Site {
		work = agentWork
	}
	return rpc.AskInTurn(ctx, u.Addrs, headStart, Refused, func(ctx context.Context, addr string) (Out, error) {
		ctx, cancel := rpc.WithPatience(ctx, work)
		defer cancel()
		return rpc.Call[Out](ctx, client, addr, path, in)
	})
}

// askOnce leaves no connection open, since the next call is far off.
func (u Upstream) askOnce(ctx context.Context, config *tls.Config, e rpc.Enrolment) (pki.Grant, error) {
	client := rpc.NewBulkClient(config, u.Proxy)
	defer client.CloseIdleConnections()
	return u.Ask(ctx, client, e)
}

// Refused reports whether the error is HQ's answer, so that asking again will not help.
func Refused(err error) bool {
	status := rpc.StatusOf(err)
	return status == http.StatusForbidden || status == http.StatusBadRequest
}

// Load returns the identity in the machine's folder, which must be the one that its configuration names.
func Load(cfg config.Machine) (*pki.Identity, error) {
	id, err := pki.Load(cfg.Identity)
	if err == nil && id.Name.ID != cfg.Name {
		return nil, fmt.Errorf("%s holds the identity of %s, and the configuration names %s: correct the name or, to enrol under it, "+
			"empty the identity and data folders", cfg.Identity, id.Name, cfg.Name)
	}
	return id, err
}

// Ensure returns the machine's identity. At the first start it enrols, and waits as long as nobody answers.
func Ensure(ctx context.Context, cfg config.Machine) (*pki.Identity, error) {
	if id, err := Load(cfg); !errors.Is(err, pki.ErrNotEnrolled) {
		return id, err
	}
	var backoff clock.Backoff
	var warned time.Time
	for {
		// The key is saved before it is sent, so a machine that misses the answer can ask again as itself.
		grant, err := join(ctx, cfg, pki.OwnKey, false)
		if _, unanswered := errors.AsType[silence](err); !unanswered {
			if err == nil {
				err = pki.Install(cfg.Identity, grant)
			}
			if err != nil {
				return nil, fmt.Errorf("enrol as %s: %w", cfg.Name, err)
			}
			slog.Info("enrolled", "name", cfg.Name)
			return Load(cfg)
		}
		if time.Since(warned) > maxRetry {
			warned = time.Now()
			slog.Warn("cannot enrol yet; 'kestrel doctor' may say why", "error", err)
		}
		if !backoff.Wait(ctx) {
			return nil, ctx.Err()
		}
	}
}

// silence marks an attempt that nobody decided.
type silence struct{ error }

func join(ctx context.Context, cfg config.Machine, ownKey func(dir string, name pki.Name) (crypto.Signer, error), trial bool) (pki.Grant, error) {
	name, token, err := Token(cfg)
	if err != nil {
		return pki.Grant{}, err
	}
	key, err := ownKey(cfg.Identity, name)
	if err != nil {
		return pki.Grant{}, err
	}
	application, err := pki.Apply(key, name, Hosts(cfg, name))
	if err != nil {
		return pki.Grant{}, err
	}
	up := UpstreamOf(cfg, name.Role)
	grant, err := up.askOnce(ctx, token.TLS(name, up.Role), rpc.Enrolment{Application: application, Token: cfg.Join, Trial: trial})
	switch {
	case err != nil && !Refused(err):
		err = silence{err}
	case err == nil && !trial && !token.Pins(grant.CA):
		err = errors.New("the answer is not from the join token's cluster")
	}
	return grant, err
}

// Token returns the name and the join token of a machine that has yet to enrol.
func Token(cfg config.Machine) (pki.Name, pki.JoinToken, error) {
	name, err := pki.ParseName(cfg.Name)
	if err != nil {
		return name, pki.JoinToken{}, err
	}
	if cfg.JoinMissing != "" {
		return name, pki.JoinToken{}, fmt.Errorf("%s holds no certificate, and `join` gives no token: %s", cfg.Identity, cfg.JoinMissing)
	}
	if cfg.Join == "" {
		return name, pki.JoinToken{}, fmt.Errorf("%s holds no certificate, and the configuration has no `join`: "+
			"put there what 'kestrel token create NAME --role %s --plant %s' prints", cfg.Identity, name.Role.JoinRole(), name.Plant())
	}
	token, err := pki.ParseJoinToken(cfg.Join)
	if err == nil {
		err = token.Fits(name)
	}
	return name, token, err
}

// Hosts returns what a machine's certificate should name: for an agent, the host that label senders call.
func Hosts(cfg config.Machine, name pki.Name) []string {
	if name.Role == pki.Node {
		return []string{pki.NodeHost}
	}
	host, _, _ := net.SplitHostPort(cfg.Agents[name.Number()-1])
	return []string{host}
}

// Trial asks whether HQ accepts the machine, and changes nothing. id is nil for one that has yet to enrol.
func Trial(ctx context.Context, cfg config.Machine, id *pki.Identity) (err error) {
	if id == nil {
		_, err = join(ctx, cfg, pki.TrialKey, true)
	} else {
		_, err = reapply(ctx, cfg, id, true)
	}
	return err
}
