package rollout

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// MaxTokens bounds the tokens in force, each of which a request is compared with.
const MaxTokens = 10_000

func (c CreateToken) decide(d *draft) error {
	if err := c.check(&d.State); err != nil {
		return err
	}
	t := api.Token{Token: plan.Token{Name: c.Name, Role: c.Role, Hash: c.Hash}, Plant: c.Plant, Created: d.entry.Time}
	d.say(api.ActionCreateToken, "", "token %s has the role %s", c.Name, c.Role)
	if c.Plant != "" {
		d.entry.Summary += fmt.Sprintf(" in %s", c.Plant)
	}
	if c.Role.Joins() {
		t.Expires = d.entry.Time.Add(c.Life)
		d.entry.Summary += " until " + t.Expires.Format(time.RFC3339)
	}
	if c.Role == plan.JoinSite {
		t.Hosts = append([]string{}, c.Hosts...)
		d.entry.Summary += ", for " + cmp.Or(prose.List(c.Hosts, mostNamed), "no host: without --host, browsers and label senders will not trust its agents")
	}
	if old, taken := d.Tokens[c.Name]; taken {
		if old.Token == t.Token && old.Plant == t.Plant && slices.Equal(old.Hosts, t.Hosts) && old.Revoked.IsZero() {
			return nil
		}
		return refused("there is or was a token named %s, and the history must tell them apart: choose another name", c.Name)
	}
	inForce := 0
	for _, other := range d.Tokens {
		if other.Hash == c.Hash {
			return refused("that secret has been used for another token")
		}
		if other.Revoked.IsZero() && !other.Expired(d.entry.Time) {
			inForce++
		}
	}
	if inForce >= MaxTokens {
		return refused("the limit of %d tokens is reached: revoke some", MaxTokens)
	}
	t.Since = d.Epoch
	d.bindToMaker(&t)
	d.saveToken(t)
	return nil
}

func (c CreateToken) check(s *State) error {
	if err := fleet.CheckName(c.Name); err != nil {
		return BadInput("token name: %w", err)
	}
	if c.Hash == sha256.Sum256(nil) {
		return BadInput("that is the hash of an empty secret, which every caller has")
	}
	if c.Name == api.ByGate {
		return BadInput("%q stands for HQ itself in the history: choose another name", c.Name)
	}
	if len(c.Hosts) > 0 && c.Role != plan.JoinSite {
		return BadInput("only a token with the role %s takes hosts", plan.JoinSite)
	}
	switch c.Role {
	case plan.Viewer, plan.Publisher, plan.Operator, plan.Admin, plan.Backup:
		if c.Plant != "" {
			return BadInput("the role %s is for the whole fleet, so it takes no plant", c.Role)
		}
	case plan.Labels, plan.PlantViewer, plan.PlantQuality, plan.PlantOperator, plan.Metrics, plan.JoinSite, plan.JoinNode:
		if c.Plant == "" {
			return BadInput("the role %s is for one plant: name it", c.Role)
		}
		if s.Planned(c.Plant) == nil {
			return BadInput("the fleet has no plant %.80q", c.Plant)
		}
	default:
		return BadInput("%.40q is not a role: use %s, %s, %s, %s, %s, %s, %s, %s, %s, %s, %s or %s", c.Role,
			plan.Viewer, plan.Publisher, plan.Operator, plan.Admin, plan.Backup, plan.Labels, plan.Metrics,
			plan.PlantViewer, plan.PlantQuality, plan.PlantOperator, plan.JoinSite, plan.JoinNode)
	}
	return c.checkLife()
}

func (c RevokeToken) decide(d *draft) error {
	if api.IsPerson(c.Name) {
		return d.endSessions(c.Name)
	}
	t, ok := d.Tokens[c.Name]
	if !ok {
		return BadInput("there is no token named %.80q", c.Name)
	}
	d.say(api.ActionRevokeToken, "", "token %s is revoked", t.Name)
	if !t.Revoked.IsZero() {
		return nil
	}
	if d.lastAdmin(t) {
		return refused("%s is the last admin token: create another first", t.Name)
	}
	d.revoke(t)
	return nil
}

func (s *State) lastAdmin(t api.Token) bool {
	for _, other := range s.Tokens {
		if other.Name != t.Name && other.Role == plan.Admin && other.Revoked.IsZero() {
			return false
		}
	}
	return t.Role == plan.Admin
}

func (d *draft) revoke(t api.Token) {
	t.Revoked = d.entry.Time
	d.saveToken(t)
}

func (d *draft) saveToken(t api.Token) {
	if inPlans(t) || !t.Revoked.IsZero() {
		d.raise()
	}
	d.put(Patch{Tokens: map[string]api.Token{t.Name: t}})
}

// inPlans reports whether a plant's plans have the token while it is in force. They name any other once it is revoked.
func inPlans(t api.Token) bool { return t.Plant != "" && t.Role != plan.JoinSite }

// MaxJoinLife is the longest that a join token may last.
const MaxJoinLife = 30 * 24 * time.Hour

func (c CreateToken) checkLife() error {
	if c.Role.Joins() && (c.Life <= 0 || c.Life > MaxJoinLife) {
		return BadInput("a join token must expire, within %.0f days", MaxJoinLife.Hours()/24)
	}
	if !c.Role.Joins() && c.Life != 0 {
		return BadInput("only join tokens expire: a token with the role %s lasts until it is revoked", c.Role)
	}
	return nil
}
