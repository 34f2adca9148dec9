package lab

import (
	"context"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/lab/network"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
)

// Status is the lab at one moment.
type Status struct {
	Dir       string    `json:"dir"`
	CA        string    `json:"ca"`
	Processes []Process `json:"processes"`
	Plants    []Plant   `json:"plants"`
	// Cuts names the cuts in force, each with its direction and style.
	Cuts []CutStatus `json:"cuts"`
}

// Process is one replica, agent or node.
type Process struct {
	Name string   `json:"name"`
	Role pki.Role `json:"role"`
	keeper.Status
	Data string `json:"data"`
	// URL is a node's camera port, or the one port of an agent or replica.
	URL    string `json:"url"`
	Config string `json:"config"`
	Log    string `json:"log"`
}

// Plant is one plant's token for labels and the counters of its link.
type Plant struct {
	ID         fleet.PlantID `json:"id"`
	LabelToken string        `json:"label_token"`
	network.Counters
}

// Status returns the state of every process and link.
func (l *Lab) Status(ctx context.Context) (Status, error) {
	status := Status{Dir: l.dir, CA: l.CA()}
	if err := l.checkRunning(); err != nil {
		return status, err
	}
	states, err := l.keeper().Status(ctx)
	if err != nil {
		return status, err
	}
	status.Processes = each(l.layout.machines(), func(m machine) Process {
		name := m.Name.ID
		return Process{
			Name: name, Role: m.Name.Role, Status: states[name], URL: m.url(),
			Data: l.machineFile(name, dataDir), Config: l.machineFile(name, configFile), Log: l.logFile(name),
		}
	})
	links, err := l.Links(ctx)
	if err != nil {
		return status, err
	}
	for _, p := range l.layout.Plants {
		status.Plants = append(status.Plants, Plant{ID: p.ID, LabelToken: p.LabelToken, Counters: links[p.ID]})
	}
	status.Cuts, err = l.cuts(ctx)
	return status, err
}

// Links returns the counters of each plant's link. It is cheap enough to poll.
func (l *Lab) Links(ctx context.Context) (map[fleet.PlantID]network.Counters, error) {
	wan, err := l.network(l.layout.WAN).Status(ctx)
	return wan.Links, err
}

// Nodes returns the lab's nodes in the scope, in the order of the fleet file.
func (l *Lab) Nodes(scope fleet.Scope) []fleet.NodeID {
	all := each(l.layout.withRole(pki.Node), func(m machine) fleet.NodeID { return fleet.NodeID(m.Name.ID) })
	return slices.DeleteFunc(all, func(node fleet.NodeID) bool { return !scope.Covers(string(node)) })
}

// Traffic returns the default traffic for every line of the lab.
func (l *Lab) Traffic() traffic.Options {
	options := traffic.Defaults()
	options.CA, options.Deadline = l.CA(), l.layout.Deadline
	for _, p := range l.layout.Plants {
		target := traffic.Plant{ID: p.ID}
		if !p.NoLabels {
			target.Agents, target.LabelToken = addrs(p.Agents), p.LabelToken
		}
		for _, m := range p.Nodes {
			id := fleet.NodeID(m.Name.ID)
			if len(target.Lines) == 0 || target.Lines[len(target.Lines)-1].ID != id.Line() {
				target.Lines = append(target.Lines, traffic.Line{ID: id.Line(), Cameras: p.Cameras[id.Line()]})
			}
			line := &target.Lines[len(target.Lines)-1]
			line.Nodes = append(line.Nodes, traffic.Node{ID: id, URL: m.url()})
		}
		options.Plants = append(options.Plants, target)
	}
	return options
}

// AwaitDown returns once the lab is down, or ctx has ended.
func (l *Lab) AwaitDown(ctx context.Context) {
	for l.running() && ctx.Err() == nil {
		clock.Sleep(ctx, pollInterval)
	}
}

func (m machine) url() string {
	if m.Name.Role == pki.Node {
		return "http://" + m.Camera
	}
	return "https://" + m.Addr
}
