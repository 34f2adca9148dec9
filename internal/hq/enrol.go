package hq

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// enrolGap gathers the machines that start together into one entry of the log.
const enrolGap = 100 * time.Millisecond

// waiting is an applicant in the queue. done has room for the outcome of its batch.
type waiting struct {
	trust.Applicant
	done chan error
}

// knowsLeader reports whether this replica can commit. A follower enrols machines too, which may have no way to the leader.
func (s *server) knowsLeader() bool {
	leadership, _ := s.log.Leader()
	return leadership.Leader != 0 && !s.closed(s.machine.current.Load())
}

func (s *server) serveEnrol(ctx context.Context, from pki.Name, in rpc.Enrolment) (pki.Grant, error) {
	if leadership, _ := s.log.Leader(); leadership.Leader == 0 {
		return pki.Grant{}, errNotLeader
	}
	if s.machine.state().Drill() {
		return pki.Grant{}, errDrill
	}
	claim, err := s.authority.Examine(in.Application)
	if err != nil {
		return pki.Grant{}, rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	if err := s.checkRoute(claim, from); err != nil {
		return pki.Grant{}, err
	}
	a := s.applicant(claim)
	a.Token = pki.HashToken(in.Token)
	ctx, cancel := context.WithTimeout(ctx, api.Patience)
	defer cancel()
	if err := s.trustedBarrier(ctx); err != nil {
		return pki.Grant{}, err
	}
	if s.closed(s.machine.current.Load()) {
		return s.renewWhileClosed(claim, in.Application)
	}
	if in.Trial {
		_, err := s.admitted(a, trust.View.Admit)
		return pki.Grant{}, err
	}
	// Only those with a token or a certificate get into the queue, so strangers cannot hold it up.
	state, err := s.admitted(a, trust.View.Screen)
	if err != nil {
		return pki.Grant{}, err
	}
	if !s.renewals.canWait(state.Machines[a.Name], a, time.Now()) {
		if err := s.queueUp(ctx, a); err != nil {
			return pki.Grant{}, err
		}
		if state, err = s.admitted(a, trust.View.Admit); err != nil {
			return pki.Grant{}, err
		}
	}
	m := state.Machines[a.Name]
	if m.Key != a.Key {
		return pki.Grant{}, errNotLeader // a restore has come in between
	}
	if claim.Name.Role == pki.Site && !claim.Certified {
		if err := s.awaitWitness(ctx, claim.Name.Plant()); err != nil {
			return pki.Grant{}, err
		}
	}
	claim.Bar = max(claim.Bar, state.Barred[a.Name])
	switch claim.Hosts = nil; {
	case claim.Name.Role == pki.Node:
		claim.Hosts = []string{pki.NodeHost}
	case m.Host != "":
		claim.Hosts = []string{m.Host}
	}
	return s.authority.Grant(claim, m.Expires, state.PlanKeyFor(claim.Name.Plant()))
}

// renewWhileClosed gives a short certificate to an agent whose own has expired, since HQ opens only once its agents call.
// It logs nothing. If HQ then finds that the key is revoked, the new certificate is refused as the old one would be.
func (s *server) renewWhileClosed(claim pki.Claim, application pki.Application) (pki.Grant, error) {
	const life = 24 * time.Hour
	held, err := x509.ParseCertificate(application.Held)
	if err != nil || !claim.Certified || claim.Name.Role != pki.Site || s.identity.Ended(held) || time.Until(held.NotAfter) > life/2 {
		return pki.Grant{}, errClosed
	}
	return s.authority.Grant(claim, time.Now().Add(life), s.machine.state().PlanKey)
}

func (s *server) applicant(claim pki.Claim) trust.Applicant {
	host := s.vouchFor(claim)
	return trust.Applicant{
		Name: claim.Name.ID, Role: claim.Name.Role.JoinRole(), Key: claim.Key, Certified: claim.Certified,
		Bar: claim.Bar, Host: host, Loopback: loopback(host),
	}
}

// serveRatify takes what an agent knows of its plant's keys, and answers with what HQ does.
func (s *server) serveRatify(ctx context.Context, from pki.Name, in rpc.Spare) (rpc.Holders, error) {
	if err := s.ratify(ctx, from, in); err != nil {
		return rpc.Holders{}, err
	}
	return rpc.Holders{Keys: s.machine.state().NodeKeys(from.Plant())}, nil
}

// ratify settles a spare that an agent has admitted. An agent is trusted with its own plant's nodes, and no others.
func (s *server) ratify(ctx context.Context, from pki.Name, in rpc.Spare) error {
	if !s.knowsLeader() {
		return errNotLeader
	}
	if len(in.Holders)+len(in.Agents) > 0 || in.Endings != nil {
		return s.takeHolders(ctx, from, in)
	}
	claim, err := s.authority.Examine(pki.Application{Request: in.Request})
	if err != nil {
		return rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	if claim.Name.Role != pki.Node || claim.Name.Plant() != from.Plant() {
		return rpc.Errorf(http.StatusForbidden, "%s may replace only the nodes of its plant", from)
	}
	ratify := rollout.Trust(trust.Ratify{Node: fleet.NodeID(claim.Name.ID), Key: claim.Key, Token: in.Token, Bar: in.Bar, Sponsor: in.Sponsor, Ends: in.Ends, Expires: newExpiry()})
	return s.commitForPlant(ctx, from.Plant(), ratify)
}

// takeHolders takes an agent's word on its nodes' keys, so that a revocation also ends one that HQ had lost.
// For an agent's key it needs the certificate, or one agent could outlive its revocation under the other's name.
func (s *server) takeHolders(ctx context.Context, from pki.Name, in rpc.Spare) error {
	for node := range in.Holders {
		if name, err := pki.ParseName(string(node)); err != nil || name.Role != pki.Node || name.Plant() != from.Plant() {
			return rpc.Errorf(http.StatusForbidden, "%s may speak only for the nodes of its plant", from)
		}
	}
	if err := s.takeEndings(ctx, from.Plant(), in.Endings); err != nil {
		return err
	}
	seen := trust.Seen{Holders: in.Holders, Admitted: in.Admitted, Expires: newExpiry()}
	for _, application := range in.Agents {
		claim, err := s.authority.Examine(application)
		if err == nil && claim.Certified && claim.Name.Role == pki.Site && claim.Name.Plant() == from.Plant() {
			seen.Agents = append(seen.Agents, s.applicant(claim))
		}
	}
	return s.commitForPlant(ctx, from.Plant(), rollout.Trust(seen))
}

// takeEndings commits the revocations that an agent can prove, and HQ has lost. shown may be nil.
func (s *server) takeEndings(ctx context.Context, plant fleet.PlantID, shown *pki.Endings) error {
	if shown == nil {
		return nil
	}
	lists, planKey, err := s.identity.OpenEndings(shown, plant)
	if err != nil {
		return rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	return s.commitForPlant(ctx, plant, rollout.Relearn{Plant: plant, Lists: lists, PlanKey: planKey})
}

func newExpiry() time.Time { return time.Now().UTC().Truncate(time.Second).Add(pki.CertificateLife) }

func (s *server) commitForPlant(ctx context.Context, plant fleet.PlantID, command rollout.Command) error {
	if s.machine.state().Drill() {
		return errDrill
	}
	ctx, cancel := context.WithTimeout(ctx, api.Patience)
	defer cancel()
	if err := s.trustedBarrier(ctx); err != nil {
		return err
	}
	if s.machine.state().Blank() {
		return errClosed // a first change would found a new history, although the caller is from an earlier one
	}
	_, err := s.commit(ctx, proposal{Request: rollout.Request{By: api.ByPlant(plant), Command: command}})
	if rpc.StatusOf(err) == http.StatusConflict {
		err = rpc.Errorf(http.StatusForbidden, "%v", err)
	}
	return err
}

// checkRoute makes a node's token useless outside its plant's network.
func (s *server) checkRoute(claim pki.Claim, from pki.Name) error {
	switch name := claim.Name; {
	case name.Role == pki.HQ:
		return rpc.Errorf(http.StatusForbidden, "replicas do not enrol: 'kestrel hq init' makes their identities")
	case name.Role == pki.Node && (from.Role != pki.Site || from.Plant() != name.Plant()):
		return rpc.Errorf(http.StatusForbidden, "%s can enrol only through a site agent of %s", name, name.Plant())
	case name.Role == pki.Site && from.Role != "":
		return rpc.Errorf(http.StatusForbidden, "a site agent must call HQ itself to enrol")
	}
	return nil
}

func (s *server) admitted(a trust.Applicant, check func(trust.View, trust.Applicant, time.Time) (string, error)) (*rollout.State, error) {
	state := s.machine.state()
	token, err := check(state.Trust(), a, time.Now())
	// The identity folder knows of revocations that the state may have lost.
	if err == nil && s.identity.IsRevoked(a.Key) {
		err = pki.ErrRevoked
	} else if err == nil && token != "" && s.ended().HasToken(a.Token) {
		err = fmt.Errorf("the join token %s is revoked", token)
	}
	if err != nil {
		return nil, rpc.Errorf(http.StatusForbidden, "%v", err)
	}
	return state, nil
}

// vouchFor returns the host that a site agent may enrol with, if any. None lets it pass for HQ or for a node.
func (s *server) vouchFor(claim pki.Claim) string {
	if claim.Name.Role != pki.Site || len(claim.Hosts) != 1 {
		return ""
	}
	host := pki.CanonicalHost(claim.Hosts[0])
	ofHQ := slices.ContainsFunc(s.replicas, func(addr string) bool {
		own, _, _ := net.SplitHostPort(addr)
		return pki.CanonicalHost(own) == host
	})
	if ofHQ && !loopback(host) || host == pki.NodeHost {
		return ""
	}
	return host
}

func loopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func (s *server) queueUp(ctx context.Context, a trust.Applicant) error {
	w := waiting{a, make(chan error, 1)}
	select {
	case s.applicants <- w:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-w.done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// enrol commits the waiting applicants in batches, so that a plant's first start takes a few entries of the log.
func (s *server) enrol(ctx context.Context) error {
	for {
		var batch []waiting
		select {
		case w := <-s.applicants:
			batch = append(batch, w)
		case <-ctx.Done():
			return nil
		}
		for len(batch) < trust.MaxApplicants && len(s.applicants) > 0 {
			batch = append(batch, <-s.applicants)
		}
		var applicants []trust.Applicant
		for _, w := range batch {
			applicants = append(applicants, w.Applicant)
		}
		result, err := s.commitEnrolment(ctx, applicants)
		for _, w := range batch {
			w.done <- err
		}
		if result.Changed && len(batch) < trust.MaxApplicants {
			clock.Sleep(ctx, enrolGap)
		}
	}
}

func (s *server) commitEnrolment(ctx context.Context, applicants []trust.Applicant) (api.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, api.Patience)
	defer cancel()
	now := time.Now().UTC().Truncate(time.Second)
	command := rollout.Trust(trust.Enrol{Applicants: applicants, Expires: now.Add(pki.CertificateLife), RenewBefore: renewBefore(now)})
	return s.commit(ctx, proposal{Request: rollout.Request{By: s.identity.Name.ID, Command: command}})
}
