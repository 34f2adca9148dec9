package trust

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/refusal"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// MaxTokens bounds the tokens in force, each of which a request is compared with.
const MaxTokens = 10_000

// CreateToken records a token's hash. A retry must carry the same hash. Plant is for the roles of a plant.
type CreateToken struct {
	Name  string
	Role  plan.Role
	Plant fleet.PlantID
	Hash  plan.Digest
	// Life is how long a join token lasts.
	Life time.Duration `json:",omitempty"`
	// Hosts has those that a site agent may enrol with, in canonical form.
	Hosts []string `json:",omitempty"`
}

// RevokeToken ends a token.
type RevokeToken struct{ Name string }

// Decide implements Command.
func (c CreateToken) Decide(d *Draft) error {
	if err := c.check(d.View); err != nil {
		return err
	}
	t := api.Token{Token: plan.Token{Name: c.Name, Role: c.Role, Hash: c.Hash}, Plant: c.Plant, Created: d.Entry.Time}
	d.Entry.Token = c.Name
	d.Say(api.ActionCreateToken, "token %s has the role %s", c.Name, c.Role)
	if c.Plant != "" {
		d.Entry.Summary += fmt.Sprintf(" in %s", c.Plant)
	}
	if c.Role.Joins() {
		t.Expires = d.Entry.Time.Add(c.Life)
		d.Entry.Summary += " until " + t.Expires.Format(time.RFC3339)
	}
	if c.Role == plan.JoinSite {
		t.Hosts = append([]string{}, c.Hosts...)
		d.Entry.Summary += ", for " + cmp.Or(prose.List(c.Hosts, len(c.Hosts)), "no host: without --host, browsers and label senders will not trust its agents")
	}
	if old, taken := d.Tokens[c.Name]; taken {
		if old.Token == t.Token && old.Plant == t.Plant && slices.Equal(old.Hosts, t.Hosts) && old.Revoked.IsZero() {
			return nil
		}
		return refusal.Refused("there is or was a token named %s, and the history must tell them apart: choose another name", c.Name)
	}
	inForce := 0
	for _, other := range d.Tokens {
		if other.Hash == c.Hash {
			return refusal.Refused("that secret has been used for another token")
		}
		if other.Revoked.IsZero() && !other.Expired(d.Entry.Time) {
			inForce++
		}
	}
	if inForce >= MaxTokens {
		return refusal.Refused("the limit of %d tokens is reached: revoke some", MaxTokens)
	}
	t.Since = d.Epoch
	d.bindToMaker(&t)
	d.SaveToken(t)
	return nil
}

func (c CreateToken) check(s View) error {
	if err := fleet.CheckName(c.Name); err != nil {
		return refusal.BadInput("token name: %w", err)
	}
	if c.Hash == sha256.Sum256(nil) {
		return refusal.BadInput("that is the hash of an empty secret, which every caller has")
	}
	if c.Name == api.ByGate {
		return refusal.BadInput("%q stands for HQ itself in the history: choose another name", c.Name)
	}
	if len(c.Hosts) > 0 && c.Role != plan.JoinSite {
		return refusal.BadInput("only a token with the role %s takes hosts", plan.JoinSite)
	}
	switch c.Role {
	case plan.Viewer, plan.Publisher, plan.Operator, plan.Admin, plan.Backup:
		if c.Plant != "" {
			return refusal.BadInput("the role %s is for the whole fleet, so it takes no plant", c.Role)
		}
	case plan.Labels, plan.PlantViewer, plan.PlantQuality, plan.PlantOperator, plan.Metrics, plan.JoinSite, plan.JoinNode:
		if c.Plant == "" {
			return refusal.BadInput("the role %s is for one plant: name it", c.Role)
		}
		if !s.knows(c.Plant) {
			return refusal.BadInput("the fleet has no plant %.80q", c.Plant)
		}
	default:
		return refusal.BadInput("%.40q is not a role: use %s, %s, %s, %s, %s, %s, %s, %s, %s, %s, %s or %s", c.Role,
			plan.Viewer, plan.Publisher, plan.Operator, plan.Admin, plan.Backup, plan.Labels, plan.Metrics,
			plan.PlantViewer, plan.PlantQuality, plan.PlantOperator, plan.JoinSite, plan.JoinNode)
	}
	return c.checkLife()
}

// Decide implements Command.
func (c RevokeToken) Decide(d *Draft) error {
	if api.IsPerson(c.Name) {
		return d.endSessions(c.Name)
	}
	t, ok := d.Tokens[c.Name]
	if !ok {
		return refusal.BadInput("there is no token named %.80q", c.Name)
	}
	d.Say(api.ActionRevokeToken, "token %s is revoked", t.Name)
	if !t.Revoked.IsZero() {
		return nil
	}
	if d.LastAdmin(t) {
		return refusal.Refused("%s is the last admin token: create another first", t.Name)
	}
	d.revoke(t)
	return nil
}

// LastAdmin reports whether the token is the only one in force with that role.
func (s *Records) LastAdmin(t api.Token) bool {
	for _, other := range s.Tokens {
		if other.Name != t.Name && other.Role == plan.Admin && other.Revoked.IsZero() {
			return false
		}
	}
	return t.Role == plan.Admin
}

func (d *Draft) revoke(t api.Token) {
	t.Revoked, t.Ousted = d.Entry.Time, t.Role == plan.Admin && !d.Descends(d.Entry.By, t.Name)
	d.SaveToken(t)
}

// SaveToken records a token, under a new epoch if plans name it.
func (d *Draft) SaveToken(t api.Token) {
	if inPlans(t) || !t.Revoked.IsZero() {
		d.Raise()
	}
	d.Put(Records{Tokens: map[string]api.Token{t.Name: t}})
}

// inPlans reports whether a plant's plans have the token while it is in force. They name any other once it is revoked.
func inPlans(t api.Token) bool { return t.Plant != "" && t.Role != plan.JoinSite }

// MaxJoinLife is the longest that a join token may last.
const MaxJoinLife = 30 * 24 * time.Hour

func (c CreateToken) checkLife() error {
	if c.Role.Joins() && (c.Life <= 0 || c.Life > MaxJoinLife) {
		return refusal.BadInput("a join token must expire, within %.0f days", MaxJoinLife.Hours()/24)
	}
	if !c.Role.Joins() && c.Life != 0 {
		return refusal.BadInput("only join tokens expire: a token with the role %s lasts until it is revoked", c.Role)
	}
	return nil
}

// Authenticate returns the token in force that has the given hash.
func (s *Records) Authenticate(hash plan.Digest) (api.Token, bool) {
	if t, known := s.TokenWith(hash); known && t.Revoked.IsZero() {
		return t, true
	}
	return api.Token{}, false
}

// TokenWith returns the token that has the given hash, even if it is revoked.
func (s *Records) TokenWith(hash plan.Digest) (api.Token, bool) {
	for _, t := range s.Tokens {
		if t.Hash == hash {
			return t, true
		}
	}
	return api.Token{}, false
}

// CountsAsPerson reports whether a token with the role can be one of two people.
func CountsAsPerson(role plan.Role) bool {
	return slices.Contains([]plan.Role{plan.Publisher, plan.Operator, plan.Admin}, role)
}

// bindToMaker makes a new token count as its maker, who has seen its secret.
func (d *Draft) bindToMaker(t *api.Token) {
	if d.Fleet.Settings.TwoPeople && CountsAsPerson(t.Role) {
		t.Person, t.Login = d.Entry.By, d.Entry.Login
		d.Entry.Summary += fmt.Sprintf(", and counts as %s until another person runs kestrel token vouch %s", t.Person, t.Name)
	}
}
