package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Merge takes in a plant's plan that is not in HQ's history. The caller has checked its signature.
type Merge struct {
	Plant fleet.PlantID
	Plan  *plan.Plan
	// Superseded says that some machine of the plant holds a later plan. Only this one's withdrawals are then taken.
	Superseded bool
	Ended      Ended
}

// merger joins one plan with HQ's state. The two share their history up to the epoch parted.
type merger struct {
	*draft
	plan   *plan.Plan
	parted plan.Epoch
}

func (c Merge) decide(d *draft) error {
	p := c.Plan
	if p.Cluster != d.Cluster || p.Plant != c.Plant {
		return BadInput("%s showed a plan that is not its own", c.Plant)
	}
	d.say(api.ActionMerge, "", "caught up with the plan that %s had at epoch %d", c.Plant, p.Epoch)
	if d.Knows(c.Plant, p.Point()) {
		return nil
	}
	m := merger{d, p, d.parting(p)}
	if p.Epoch >= d.recovery().Epoch {
		// No earlier leap has allowed for this history, of which other plants may hold later epochs still.
		d.leapPast(max(p.Epoch, c.Ended.Epoch), m.parted, "found to be behind "+string(c.Plant))
	}
	m.doubtRollbacks()
	m.takeWithdrawals()
	d.keepRefusals(p.Refusals)
	if clash := m.clash(); c.Superseded || clash != "" {
		m.postpone(clash)
		return nil
	}
	d.raise()
	m.repeatRevocations()
	d.endAgain(c.Ended.withPlan(p))
	d.noteForgotten(p.Versions()...)
	known, echo := d.Fleet.Plant(p.Plant), d.isEcho(p)
	if !echo {
		m.takeRoster()
		m.takeModels()
		m.takeWithdrawals()
		m.takeLines(known)
		m.takeTokens()
	}
	m.takeTrust()
	for _, r := range d.retarget(noLine) {
		d.end(*r, api.Cancelled, "cancelled because none of its required nodes is left in it")
	}
	r := d.recovery()
	if !echo && m.hasNewestRoster() {
		r.Plants = p.Plants
	}
	r.Merged = overlay(r.Merged, map[fleet.PlantID]plan.Epoch{c.Plant: p.Epoch})
	r.Latest = max(r.Latest, p.Latest)
	r.Clashes = overlay(r.Clashes, nil, c.Plant)
	r.InRollout = without(r.InRollout, among([]fleet.PlantID{c.Plant}))
	if d.Blank() {
		r.Shown = overlay(r.Shown, map[fleet.PlantID]plan.Point{c.Plant: cmp.Or(p.Repeats, p.Point())})
		if slices.ContainsFunc(p.Lines, func(l plan.Line) bool { return l.Candidate != nil || l.Prefetch != "" }) {
			r.InRollout = append(r.InRollout, c.Plant)
		}
	}
	d.put(Patch{Recovery: &r})
	return nil
}

// doubtRollbacks makes a rollback await every line if HQ made it before it knew that it was behind. The plan then lacks it,
// unless the lost history had one too. For those, only the merge that leaps goes by the parting, which may be far too early later.
func (m merger) doubtRollbacks() {
	leap, leaps := m.recovery().Epoch, m.raised
	for _, v := range m.withdrawals() {
		w := m.Withdrawn[v]
		unshared := !slices.Contains(m.plan.Withdrawn, v) || leaps && w.Epoch > m.parted
		if unshared && w.Epoch < leap && !slices.Contains(w.Exposed, fleet.Everything) {
			w.Exposed, w.Confirmed, w.Finished = []fleet.Scope{fleet.Everything}, nil, 0
			m.put(Patch{Withdrawn: map[plan.Version]Withdrawal{v: w}})
			m.detail("the rollback of %s now awaits every line, since HQ may have forgotten where it ran", v)
		}
	}
}

// repeatRevocations bars a name if a person's revocation has hit a key that the lost history had ended already: another may
// hold the name by now. It leaves one whose replacement HQ has let in since, which a bar would end too.
func (m merger) repeatRevocations() {
	for _, key := range m.plan.Revoked {
		r := m.Revoked[key]
		i, found := m.opening(r.Epoch)
		byPerson := found && m.History[i].Time.Equal(r.Time) && m.History[i].By != string(r.Plant)
		if !byPerson || r.Name == "" || r.Epoch <= m.parted || r.Time.UnixMilli() < m.plan.Latest || m.Barred[r.Name] >= m.recovery().Epoch {
			continue
		}
		holder := m.Machines[r.Name]
		if _, revoked := m.Revoked[holder.Key]; !revoked {
			if holder.Token != "" {
				continue
			}
			m.revokeKey(holder.Key, fleet.NodeID(r.Name)) // it is known again by its certificate
		}
		m.put(Patch{Barred: map[string]plan.Epoch{r.Name: m.Epoch}})
		m.detail("the revocation of %s now ends every key that has held the name: make a new join token for its replacement", r.Name)
	}
}

func (m merger) takeWithdrawals() {
	m.noteForgotten(without(m.plan.Withdrawn, m.IsWithdrawn)...)
	m.buryWithdrawals(m.plan.Withdrawn, m.plan.Withdrawals, fmt.Sprintf("rolled back, as the plan of %s shows", m.plan.Plant))
}

func (m merger) lists(v plan.Version) bool { return slices.Contains(m.plan.Versions(), v) }

// keepRefusals adds the refusals of a lost history, or a replica's order for one of them would be decided anew.
func (d *draft) keepRefusals(lost []plan.Refusal) {
	for _, r := range lost {
		same := func(ours plan.Refusal) bool { return ours.Token == r.Token && ours.Version == r.Version }
		if i := slices.IndexFunc(d.Refusals, same); !d.IsWithdrawn(r.Version) && (i < 0 || d.Refusals[i].Epoch < r.Epoch) {
			d.raise()
			d.put(Patch{Refusals: append(without(d.Refusals, same), r)})
		}
	}
}

// clash returns a version that names other files in the plant than at HQ, and that HQ too has given to lines.
// A plan can hold only one of the two meanings, and choosing would change what some line runs.
func (m merger) clash() plan.Version {
	for _, v := range slices.Sorted(maps.Keys(m.plan.Models)) {
		ours, known := m.Models[v]
		used := ours.Proven || m.Rollouts[v] != nil
		if known && used && ours.Digest != m.plan.Models[v].Digest && !m.IsWithdrawn(v) {
			return v
		}
	}
	return ""
}

// postpone leaves the plant with the plan that it has.
func (m merger) postpone(clash plan.Version) {
	plant := m.plan.Plant
	m.say(api.ActionMerge, "", "took the rollbacks from the plan that %s had at epoch %d", plant, m.plan.Epoch)
	if r := m.recovery(); clash != "" && r.Clashes[plant] != clash {
		r.Clashes = overlay(r.Clashes, map[fleet.PlantID]plan.Version{plant: clash})
		m.put(Patch{Recovery: &r})
		m.detail("%s: %s", plant, m.WhyNoPlan(plant))
	}
}

// WhyNoPlan says why HQ gives no plan to a plant whose own it does not know.
func (s *State) WhyNoPlan(plant fleet.PlantID) string {
	if v := s.recovery().Clashes[plant]; v != "" && !s.IsWithdrawn(v) {
		return fmt.Sprintf("%s names other files there than at HQ, so the plant keeps its plan: "+
			"publish the right files under a new name, and run 'kestrel rollback %[1]s --to NAME'", v)
	}
	return "its plan is not in HQ's history, and HQ has yet to merge it"
}

func (m merger) takeModels() {
	for _, v := range slices.Sorted(maps.Keys(m.plan.Models)) {
		theirs := m.plan.Models[v]
		if ours, known := m.Models[v]; known && (ours.Digest == theirs.Digest || m.IsWithdrawn(v)) {
			continue
		}
		m.saveModel(api.ModelRecord{
			Model: theirs, Version: v, Published: m.entry.Time, By: string(m.plan.Plant), Used: m.entry.Seq, Deleted: true,
			Checked: slices.Contains(m.plan.Checked, v), Generation: m.plan.Generations[v],
		})
		m.detail("learned of %s: publish its files again, so that HQ can send them to new machines", v)
	}
}

// takeTokens follows the plan for the plant's tokens, except for those that the plan cannot have known.
func (m merger) takeTokens() {
	theirs := m.tokensOfPlan()
	for _, ours := range m.tokensForPlan() {
		listed := slices.ContainsFunc(theirs, func(t api.Token) bool { return t.Token == ours.Token })
		if ours.Since < m.plan.Epoch && !m.madeSinceParting(ours) && !listed {
			m.revoke(ours)
			m.detail("token %s had been revoked", ours.Name)
		}
	}
	for _, t := range theirs {
		if ours, known := m.Tokens[t.Name]; !known {
			m.saveToken(t)
		} else if ours.Hash != t.Hash {
			m.detail("the token %s that %s had no longer works, since HQ has made another of that name", t.Name, m.plan.Plant)
		}
	}
}

// tokensOfPlan returns the plan's tokens, as HQ would record them.
func (m merger) tokensOfPlan() []api.Token {
	var tokens []api.Token
	for _, t := range m.plan.Tokens {
		tokens = append(tokens, api.Token{Token: t, Plant: m.plan.Plant, Created: m.entry.Time, Since: m.plan.Epoch})
	}
	for _, j := range m.plan.Joins {
		// It gets no Since: it may be older than any revocation, so it must not enrol a machine under a revoked name.
		t := plan.Token{Name: j.Name, Role: plan.JoinNode, Hash: j.Hash}
		tokens = append(tokens, api.Token{Token: t, Plant: m.plan.Plant, Created: m.entry.Time, Expires: j.Expires})
	}
	return tokens
}

// tokensForPlan returns HQ's tokens that belong in the plant's plan.
func (m merger) tokensForPlan() []api.Token {
	var tokens []api.Token
	for _, t := range m.plantTokens(m.plan.Plant) {
		tokens = append(tokens, m.Tokens[t.Name])
	}
	for _, j := range m.joinTokens(m.plan.Plant) {
		// A plan of release 1, which has no history, lists no join token.
		if t := m.Tokens[j.Name]; len(m.plan.History) > 0 && !t.Expired(m.entry.Time) {
			tokens = append(tokens, t)
		}
	}
	return tokens
}

// madeSinceParting tells a token that HQ made in its present history from one that it has inherited from the lost one.
func (m merger) madeSinceParting(t api.Token) bool {
	i, found := m.opening(t.Since + 1)
	return t.Since >= m.parted && found && m.History[i].Time.Equal(t.Created)
}

func (m merger) takeTrust() {
	revoked := map[plan.KeyID]Revocation{}
	for _, key := range m.plan.Revoked {
		if _, known := m.Revoked[key]; !known {
			revoked[key] = Revocation{Plant: m.plan.Plant, Epoch: m.Epoch, Time: m.entry.Time}
		}
	}
	// HQ may be from between the finding of a clone and its replacement, whose reports must count until it enrols here again.
	replaced := map[string]api.MachineRecord{}
	for name, record := range m.Machines {
		if record.Cloned && slices.Contains(m.plan.Revoked, record.Key) {
			record.Cloned = false
			replaced[name] = record
		}
	}
	m.put(Patch{Revoked: revoked, Barred: laterThan(m.plan.Barred, m.Barred), Machines: replaced, PlanKey: m.plan.Key})
}
