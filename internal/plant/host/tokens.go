package host

import (
	"context"
	"net/http"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/metrics"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// Authorize returns the name of the request's token, if the plan gives it a role that covers one of these, and the machine
// knows of no revocation of it. p may be nil.
func (m *Machine) Authorize(p *plan.Plan, r *http.Request, roles ...plan.Role) (string, error) {
	if p == nil {
		return "", rpc.Errorf(http.StatusServiceUnavailable, "this machine has no current plan yet, so it knows no tokens")
	}
	secret := pki.BearerToken(r.Header)
	hash := pki.HashToken(secret)
	i := slices.IndexFunc(p.Tokens, func(t plan.Token) bool { return t.Hash == hash })
	if m.Identity.Revocations().Tokens[hash] {
		m.awaitTrustSaved(r.Context())
		return "", rpc.Errorf(http.StatusUnauthorized, api.TokenRevoked)
	}
	// A script whose variable for the secret was empty has made a token that every caller has.
	if i < 0 || secret == "" {
		return "", rpc.Errorf(http.StatusUnauthorized, "the token is not one of plant %s, or has been revoked", p.Plant)
	}
	if token := p.Tokens[i]; !slices.ContainsFunc(roles, token.Role.Covers) {
		return "", rpc.Errorf(http.StatusForbidden, "token %s has the role %s, and this needs one of %v", token.Name, token.Role, roles)
	}
	return p.Tokens[i].Name, nil
}

// MountMetrics serves what report gives to those whom the current plan allows. report is called only once there is a plan.
func (m *Machine) MountMetrics(mux *http.ServeMux, current func(context.Context) *plan.Plan, report func(metrics.Out)) {
	handler := metrics.Handler(m.Identity, m.Config.Data, func(o metrics.Out) {
		o.Saving(m.saveFailing.Load())
		report(o)
	})
	mux.HandleFunc("GET "+metrics.Path, func(w http.ResponseWriter, r *http.Request) {
		if _, err := m.Authorize(current(r.Context()), r, plan.Metrics, plan.PlantOperator); err != nil {
			rpc.WriteError(w, err)
			return
		}
		handler.ServeHTTP(w, r)
	})
}
