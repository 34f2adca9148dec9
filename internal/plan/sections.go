package plan

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/fleet"
)

// Parts is a plan, split so that what changes together travels together. HQ signs the header with a hash of each of the
// other parts, which are its sections. A machine needs the three common sections, and those of the model names that it serves.
// The fields mean what those of Plan do.
type Parts struct {
	Header Header
	Roster Roster
	Trust  Trust
	Past   Past
	// Named has a section for each of Roster.Names that is at hand.
	Named map[fleet.ModelName]*Section
}

// Header is what travels with every epoch: the plan's place in history, and the short lists that bear on any model name.
type Header struct {
	Format   int           `json:"format"`
	Cluster  string        `json:"cluster"`
	Plant    fleet.PlantID `json:"plant"`
	Epoch    Epoch         `json:"epoch"`
	Level    int           `json:"level,omitempty"`
	Mark     PackedMark    `json:"history,omitempty"`
	Run      RunID         `json:"run,omitempty"`
	Runs     Runs          `json:"runs,omitempty"`
	Key      int           `json:"key,omitempty"`
	Upgrade  Upgrade       `json:"upgrade,omitzero"`
	Holds    []HoldRecord  `json:"holds,omitempty"`
	Lifted   []HoldRecord  `json:"lifted,omitempty"`
	Locals   Locals        `json:"locals,omitempty"`
	Refusals []Refusal     `json:"refusals,omitempty"`
}

// Roster is the section that follows the fleet file.
type Roster struct {
	Settings fleet.Settings         `json:"settings"`
	Site     fleet.Site             `json:"site"`
	LinkRate fleet.BitRate          `json:"link_rate,omitempty"`
	Lines    []fleet.Line           `json:"lines"`
	Former   map[fleet.NodeID]Epoch `json:"former,omitempty"`
	Replaced map[fleet.NodeID]Epoch `json:"replaced,omitempty"`
	// Unlisted has the model names that have a section although no line lists them, as in a plant that has closed.
	Unlisted []fleet.ModelName `json:"unlisted,omitempty"`
}

// Names returns the model names that have a section, sorted.
func (r *Roster) Names() []fleet.ModelName {
	names := SetOf(r.Unlisted...)
	for _, line := range r.Lines {
		for _, name := range line.Names() {
			names[name] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// Trust is the section that says who may call.
type Trust struct {
	Agents  []string         `json:"agents,omitempty"`
	Tokens  []Token          `json:"tokens,omitempty"`
	Joins   []Join           `json:"joins,omitempty"`
	Revoked []KeyID          `json:"revoked,omitempty"`
	Barred  map[string]Epoch `json:"barred,omitempty"`
	Ended   Ended            `json:"ended,omitzero"`
}

// Past is the section of withdrawals. Every machine has it, since a node may still run a name that its line has dropped, and
// passes on stop orders for any name. It is the only section that grows with the fleet's age.
type Past struct {
	Withdrawn []Version `json:"withdrawn,omitempty"`
	// First has an entry for each of Withdrawn.
	First       []Epoch         `json:"first,omitempty"`
	Withdrawals Withdrawals     `json:"withdrawals,omitempty"`
	Republished []Republication `json:"republished,omitempty"`
}

// Section is what a plan says of one model name.
type Section struct {
	// Tracks has one for each line that lists the name, in the roster's order.
	Tracks []Track `json:"tracks,omitempty"`
	// Versions is sorted by name.
	Versions []Listing `json:"versions,omitempty"`
	Rollouts []Rollout `json:"rollouts,omitempty"`
}

// Listing is what a plan says of one of its Models.
type Listing struct {
	Version    Version  `json:"version"`
	Model      Model    `json:"model"`
	Generation int      `json:"generation,omitempty"`
	First      Epoch    `json:"first,omitempty"`
	FirstGood  Epoch    `json:"first_good,omitempty"`
	Deleted    bool     `json:"deleted,omitempty"`
	Variants   Variants `json:"variants,omitempty"`
	Runners    []Runner `json:"runners,omitempty"`
}

// Split returns the parts of a plan that lacks none. They share its slices and maps.
func (p *Plan) Split() Parts {
	parts := Parts{
		Header: Header{
			Format: p.Format, Cluster: p.Cluster, Plant: p.Plant, Epoch: p.Epoch, Level: p.Level, Mark: p.Mark, Run: p.Run, Runs: p.Runs,
			Key: p.Key, Upgrade: p.Upgrade, Holds: p.Holds, Lifted: p.Lifted, Locals: p.Locals, Refusals: p.Refusals,
		},
		Roster: Roster{Settings: p.Settings, Site: p.Site, LinkRate: p.LinkRate, Former: p.Former, Replaced: p.Replaced},
		Trust:  Trust{Agents: p.Agents, Tokens: p.Tokens, Joins: p.Joins, Revoked: p.Revoked, Barred: p.Barred, Ended: p.Ended},
		Past:   Past{Withdrawn: p.Withdrawn, Withdrawals: p.Withdrawals, Republished: p.Republished},
		Named:  map[fleet.ModelName]*Section{},
	}
	for i := range p.Lines {
		line := &p.Lines[i]
		parts.Roster.Lines = append(parts.Roster.Lines, line.Line)
		for _, name := range line.Names() {
			if parts.Named[name] == nil {
				parts.Named[name] = &Section{}
			}
			parts.Named[name].Tracks = append(parts.Named[name].Tracks, line.Track(name))
		}
	}
	section := func(name fleet.ModelName) *Section {
		if parts.Named[name] == nil {
			parts.Named[name], parts.Roster.Unlisted = &Section{}, append(parts.Roster.Unlisted, name)
		}
		return parts.Named[name]
	}
	for i := range p.Withdrawn {
		parts.Past.First = append(parts.Past.First, epochAt(p.First, i))
	}
	for i, v := range slices.Sorted(maps.Keys(p.Models)) {
		s := section(p.Models[v].Name)
		s.Versions = append(s.Versions, Listing{
			Version: v, Model: p.Models[v], Generation: p.Generations[v], First: epochAt(p.First, len(p.Withdrawn)+i), FirstGood: epochAt(p.FirstGood, i),
			Deleted: slices.Contains(p.Deleted, v), Variants: p.Variants[v], Runners: p.Runners[v],
		})
	}
	for _, r := range p.Rollouts {
		s := section(p.Models[r.Version].Name)
		s.Rollouts = append(s.Rollouts, r)
	}
	return parts
}

func epochAt(epochs []Epoch, i int) Epoch {
	if i < len(epochs) {
		return epochs[i]
	}
	return 0
}

// Join returns the plan. The names whose sections are not at hand are in its Lacks.
func (parts Parts) Join() *Plan {
	h, roster, trust, past := &parts.Header, &parts.Roster, &parts.Trust, &parts.Past
	p := &Plan{
		Format: h.Format, Cluster: h.Cluster, Plant: h.Plant, Epoch: h.Epoch, Level: h.Level, Mark: h.Mark, Run: h.Run, Runs: h.Runs,
		Key: h.Key, Upgrade: h.Upgrade, Holds: h.Holds, Lifted: h.Lifted, Locals: h.Locals, Refusals: h.Refusals,
		Settings: roster.Settings, Site: roster.Site, LinkRate: roster.LinkRate, Former: roster.Former, Replaced: roster.Replaced,
		Agents: trust.Agents, Tokens: trust.Tokens, Joins: trust.Joins, Revoked: trust.Revoked, Barred: trust.Barred, Ended: trust.Ended,
		Withdrawn: past.Withdrawn, First: slices.Clip(past.First), Withdrawals: past.Withdrawals, Republished: past.Republished,
		Lines: make([]Line, len(roster.Lines)), Models: map[Version]Model{}, Generations: map[Version]int{},
	}
	used := map[fleet.ModelName]int{}
	for i, line := range roster.Lines {
		p.Lines[i].Line = line
		if len(line.Models) > 0 {
			p.Lines[i].Tracks = make([]Track, 0, len(line.Models))
		}
		for _, name := range line.Names() {
			if s := parts.Named[name]; s != nil && used[name] < len(s.Tracks) {
				p.Lines[i].SetTrack(s.Tracks[used[name]])
				used[name]++
			}
		}
	}
	var listings []*Listing
	for _, name := range roster.Names() {
		s := parts.Named[name]
		if s == nil {
			p.Lacks = append(p.Lacks, name)
			continue
		}
		p.Rollouts = append(p.Rollouts, s.Rollouts...)
		for i := range s.Versions {
			listings = append(listings, &s.Versions[i])
		}
	}
	slices.SortFunc(p.Rollouts, Rollout.Compare)
	slices.SortFunc(listings, func(a, b *Listing) int { return cmp.Compare(a.Version, b.Version) })
	for _, l := range listings {
		p.list(l)
	}
	return p
}

// list adds a version that sorts after all of Models.
func (p *Plan) list(l *Listing) {
	p.Models[l.Version], p.Generations[l.Version] = l.Model, l.Generation
	p.First, p.FirstGood = append(p.First, l.First), append(p.FirstGood, l.FirstGood)
	if l.Deleted {
		p.Deleted = append(p.Deleted, l.Version)
	}
	if len(l.Variants) > 0 {
		p.Variants = with(p.Variants, l.Version, l.Variants)
	}
	if len(l.Runners) > 0 {
		p.Runners = with(p.Runners, l.Version, l.Runners)
	}
}

func with[T any](m map[Version]T, v Version, value T) map[Version]T {
	if m == nil {
		m = map[Version]T{}
	}
	m[v] = value
	return m
}

// Compare gives the order of Plan.Rollouts: those that run before the late ones, and each oldest first.
func (r Rollout) Compare(other Rollout) int {
	switch {
	case r.Late == other.Late:
		return cmp.Or(cmp.Compare(r.Since, other.Since), cmp.Compare(r.Version, other.Version))
	case r.Late:
		return 1
	}
	return -1
}

// Suits reports whether the plan has the section of every name that the line lists.
func (p *Plan) Suits(id fleet.LineID) bool {
	line := p.Line(id)
	return line == nil || !slices.ContainsFunc(p.Lacks, line.Lists)
}
