package lab

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/network"
	"kestrel/internal/pki"
)

// Direction says which way a cut holds bytes. The zero value means Both.
type Direction string

// The directions. For a replica, ToHQ is all that it receives and ToPlant all that it sends.
// For a machine in a plant it is the other way round.
const (
	Both    Direction = "both"
	ToPlant Direction = "to-plant"
	ToHQ    Direction = "to-hq"
)

// Style says how a cut shows. The zero value means Blackhole.
type Style string

// The styles.
const (
	// Blackhole holds bytes and delivers them on healing. New connections hang.
	Blackhole Style = "blackhole"
	// Reset ends connections and refuses new ones, whatever the direction.
	Reset Style = "reset"
)

// CutStatus is a cut in force.
type CutStatus struct {
	Name      string    `json:"name"`
	Direction Direction `json:"direction"`
	Style     Style     `json:"style"`
}

// Cut cuts a plant's link, or parts a replica, or with lab.lan any line or process, from all other processes.
// Operators and cameras still reach everything.
func (l *Lab) Cut(ctx context.Context, target string, direction Direction, style Style) error {
	if err := l.checkRunning(); err != nil {
		return err
	}
	scope, err := l.scope(ctx, l.layout.machines(), target)
	if err != nil {
		return err
	}
	cut, err := newCut(string(scope), []fleet.Scope{scope}, direction, style)
	if err != nil {
		return err
	}
	if scope == fleet.Everything {
		return BadInput("a cut needs two sides: name a plant or a process")
	}
	id, _, within := strings.Cut(cut.Name, "/")
	if p := l.layout.plant(fleet.PlantID(id)); p != nil && within {
		if err := l.cutInside(ctx, p, cut); err != nil {
			return err
		}
	}
	return l.network(l.layout.WAN).Cut(ctx, cut)
}

// CutFrom parts a replica from one plant alone, as a firewall's rule may. Healing the replica ends it.
func (l *Lab) CutFrom(ctx context.Context, replica string, plant fleet.PlantID, style Style) error {
	cut, err := newCut(replica+"/("+string(plant)+")", []fleet.Scope{fleet.Scope(replica)}, Both, style)
	if err != nil {
		return err
	}
	cut.From = fleet.Scope(plant)
	return l.network(l.layout.WAN).Cut(ctx, cut)
}

// Split parts some replicas from the rest of HQ, or with lab.lan some of a plant's processes from the rest of that plant.
// The plant links still reach both sides. Healing HQ or the plant ends it.
func (l *Lab) Split(ctx context.Context, style Style, side ...string) error {
	machines, err := l.resolve(ctx, side)
	if err != nil {
		return err
	}
	plants := slices.Compact(each(machines, func(m machine) fleet.PlantID { return m.Name.Plant() }))
	if len(plants) != 1 {
		return BadInput("one side of a split is some replicas, or some lines or processes of one plant")
	}
	scopes := each(machines, func(m machine) fleet.Scope { return fleet.Scope(m.Name.ID) })
	within := cmp.Or(string(plants[0]), string(pki.HQ))
	cut, err := newCut(within+splitSuffix, scopes, Both, style)
	if err != nil {
		return err
	}
	if cut.Within = fleet.Scope(within); plants[0] == "" {
		return l.network(l.layout.WAN).Cut(ctx, cut)
	}
	return l.cutInside(ctx, l.layout.plant(plants[0]), cut)
}

func (l *Lab) cutInside(ctx context.Context, p *plant, cut network.Cut) error {
	if !l.layout.hasLAN() {
		return BadInput("the machines of %s talk directly: to cut inside a plant, set lab.lan in the fleet file", p.ID)
	}
	return l.network(p.LAN).Cut(ctx, cut)
}

// Heal ends the target's cut or replay and every one within it, so that "*" ends them all. What was not cut stays as it is.
func (l *Lab) Heal(ctx context.Context, target string) error {
	if err := l.checkRunning(); err != nil {
		return err
	}
	if target == LeaderName {
		target = "hq" // the replica that was cut off under this name leads no more
	}
	scope, err := l.scope(ctx, l.layout.machines(), target)
	if err != nil {
		return err
	}
	return l.healEverywhere(ctx, scope)
}

// splitSuffix follows the name of HQ or a plant in that of its split.
const splitSuffix = "/(split)"

// HealSplit ends the split of HQ or the plant that has the target, if there is one.
func (l *Lab) HealSplit(ctx context.Context, target string) error {
	site, _, _ := strings.Cut(target, "/")
	return l.healEverywhere(ctx, fleet.Scope(site+splitSuffix))
}

func (l *Lab) healEverywhere(ctx context.Context, scope fleet.Scope) (err error) {
	for _, config := range l.layout.networks() {
		err = errors.Join(err, l.network(config.Addr).Heal(ctx, scope))
	}
	return err
}

func (l *Lab) network(addr string) network.Client { return network.Client(l.layout.endpoint(addr)) }

func newCut(name string, side []fleet.Scope, direction Direction, style Style) (network.Cut, error) {
	cut := network.Cut{Name: name, Side: side, Reset: style == Reset}
	if !slices.Contains([]Direction{"", Both, ToPlant, ToHQ}, direction) {
		return cut, BadInput("%.80q is not a direction: use %s, %s or %s", direction, Both, ToPlant, ToHQ)
	}
	if !slices.Contains([]Style{"", Blackhole, Reset}, style) {
		return cut, BadInput("%.80q is not a style: use %s or %s", style, Blackhole, Reset)
	}
	in, out := directions(name)
	cut.In, cut.Out = direction != out, direction != in
	return cut, nil
}

// directions returns the names of the ways into and out of what is cut.
func directions(name string) (in, out Direction) {
	if fleet.Scope(pki.HQ).Covers(name) {
		return ToHQ, ToPlant
	}
	return ToPlant, ToHQ
}

func (l *Lab) cuts(ctx context.Context) ([]CutStatus, error) {
	all := []CutStatus{}
	for _, config := range l.layout.networks() {
		status, err := l.network(config.Addr).Status(ctx)
		if err != nil {
			return nil, err
		}
		for _, cut := range status.Cuts {
			all = append(all, describe(cut))
		}
		for _, plant := range status.Replays {
			all = append(all, CutStatus{Name: string(plant), Direction: Both, Style: Replay})
		}
	}
	slices.SortFunc(all, func(a, b CutStatus) int { return cmp.Compare(a.Name, b.Name) })
	return slices.Compact(all), nil
}

func describe(cut network.Cut) CutStatus {
	status := CutStatus{Name: cut.Name, Direction: Both, Style: Blackhole}
	switch in, out := directions(cut.Name); {
	case cut.Reset:
		status.Style = Reset
	case !cut.Out:
		status.Direction = in
	case !cut.In:
		status.Direction = out
	}
	return status
}
