package lab

import (
	"crypto/rand"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/control"
	"kestrel/internal/lab/network"
	"kestrel/internal/pki"
)

const (
	layoutFormat = 1

	// ownPrefix begins the names of the lab's own processes. No machine's name can begin so.
	ownPrefix  = "."
	keeperName = ownPrefix + "keeper"

	// lanQueue is long enough that a proxy which is scheduled late still fills the port.
	lanQueue = 10 * time.Millisecond
)

// layout is what a lab consists of, and where each part listens. It is fixed when the lab is made.
type layout struct {
	Binary   string    `json:"binary"`
	Secret   string    `json:"secret"`
	Keeper   string    `json:"keeper"`
	WAN      string    `json:"wan"`
	Replicas []machine `json:"replicas"`
	Plants   []plant   `json:"plants"`
	Nodes    Hosting   `json:"nodes,omitempty"`
	// Claims is the number of port claims that the keeper inherits.
	Claims int `json:"claims"`
	// Uplink has the shortest of the links' queues, so that no link's bound on waiting is broken.
	Uplink network.Link `json:"uplink"`
	Port   network.Link `json:"port"`
	// Deadline is the fleet's verdict_deadline.
	Deadline time.Duration `json:"deadline"`
}

type plant struct {
	ID   fleet.PlantID `json:"id"`
	Link network.Link  `json:"link"`
	// LAN is the address of the plant's own network. Without one, its machines talk directly.
	LAN        string    `json:"lan,omitempty"`
	Agents     []machine `json:"agents"`
	Nodes      []machine `json:"nodes"`
	LabelToken string    `json:"label_token"`
	NoLabels   bool      `json:"no_labels,omitempty"`
	// Cameras has the products of each camera, on the lines that list model names.
	Cameras map[fleet.LineID][][]fleet.ModelName `json:"cameras,omitempty"`
}

type machine struct {
	Name   pki.Name `json:"name"`
	Addr   string   `json:"addr"`
	Camera string   `json:"camera,omitempty"`
}

// newLayout lays out the fleet, and gives each part an address from the ports.
func newLayout(binary string, roster *fleet.File, nodes Hosting, ports *ports) (layout, error) {
	settings := roster.Lab
	y := layout{
		Binary: binary, Secret: rand.Text(), Nodes: nodes, Deadline: roster.Settings.VerdictDeadline,
		Uplink: network.Link{BitsPerSecond: int64(settings.HQUplink), Queue: time.Hour},
		Port:   network.Link{BitsPerSecond: int64(settings.LAN), Queue: lanQueue},
	}
	for n := range settings.HQReplicas {
		y.Replicas = append(y.Replicas, machine{Name: pki.ReplicaName(n + 1)})
	}
	for _, p := range roster.Plants {
		link := settings.Links[p.ID]
		y.Uplink.Queue = min(y.Uplink.Queue, link.Queue)
		made := plant{ID: p.ID, NoLabels: p.NoLabels, Link: network.Link{BitsPerSecond: int64(link.Rate), RTT: link.RTT, Queue: link.Queue}}
		for n := range settings.SiteAgents {
			made.Agents = append(made.Agents, machine{Name: pki.AgentName(p.ID, n+1)})
		}
		made.Cameras = map[fleet.LineID][][]fleet.ModelName{}
		for _, line := range p.Lines {
			if len(line.Models) > 0 {
				made.Cameras[line.ID] = camerasOf(line)
			}
			for _, node := range line.Nodes {
				made.Nodes = append(made.Nodes, machine{Name: pki.NodeName(node.ID)})
			}
		}
		y.Plants = append(y.Plants, made)
	}
	if y.plant("operator") != nil {
		return y, BadInput("in the lab, a plant cannot be named operator: its file would replace operator.yaml")
	}
	if err := y.placeSharedNodes(ports); err != nil {
		return y, err
	}
	wanted := y.addresses()
	addrs, err := ports.take(len(wanted))
	for i, addr := range addrs {
		*wanted[i] = addr
	}
	y.Claims = len(ports.claims)
	return y, err
}

// addresses returns every field that needs an address.
func (y *layout) addresses() []*string {
	all := []*string{&y.Keeper, &y.WAN}
	for i := range y.Replicas {
		all = append(all, &y.Replicas[i].Addr)
	}
	for i := range y.Plants {
		p := &y.Plants[i]
		if y.hasLAN() {
			all = append(all, &p.LAN)
		}
		for j := range p.Agents {
			all = append(all, &p.Agents[j].Addr)
		}
		for j := range p.Nodes {
			if p.Nodes[j].Addr == "" {
				all = append(all, &p.Nodes[j].Addr, &p.Nodes[j].Camera)
			}
		}
	}
	return all
}

func (y *layout) hasLAN() bool { return y.Port.BitsPerSecond > 0 }

func (y *layout) endpoint(addr string) control.Endpoint {
	return control.Endpoint{Addr: addr, Secret: y.Secret}
}

func (y *layout) plant(id fleet.PlantID) *plant {
	if i := slices.IndexFunc(y.Plants, func(p plant) bool { return p.ID == id }); i >= 0 {
		return &y.Plants[i]
	}
	return nil
}

func (y *layout) machines() []machine {
	all := slices.Clone(y.Replicas)
	for _, p := range y.Plants {
		all = append(append(all, p.Agents...), p.Nodes...)
	}
	return all
}

func (y *layout) withRole(role pki.Role) []machine {
	return slices.DeleteFunc(y.machines(), func(m machine) bool { return m.Name.Role != role })
}

// networks returns each network process's configuration by its name. Each plant's LAN is a process of its own,
// since one process could not have enough open files for a large fleet.
func (y *layout) networks() map[string]network.Config {
	wan := network.Config{Endpoint: y.endpoint(y.WAN), Hosts: hosts(y.Replicas), Uplink: y.Uplink, Links: map[fleet.PlantID]network.Link{}}
	all := map[string]network.Config{}
	for _, p := range y.Plants {
		wan.Hosts, wan.Links[p.ID] = append(wan.Hosts, hosts(p.Agents)...), p.Link
		if y.hasLAN() {
			all[ownPrefix+"lan-"+string(p.ID)] = network.Config{Endpoint: y.endpoint(p.LAN), Hosts: hosts(slices.Concat(p.Agents, p.Nodes)), Port: y.Port}
		}
	}
	all[ownPrefix+"wan"] = wan
	return all
}

func hosts(machines []machine) []network.Host {
	return each(machines, func(m machine) network.Host {
		return network.Host{Name: m.Name.ID, Addr: m.Addr, Plant: m.Name.Plant()}
	})
}

func names(machines []machine) []string {
	return each(machines, func(m machine) string { return m.Name.ID })
}

func addrs(machines []machine) []string {
	return each(machines, func(m machine) string { return m.Addr })
}

func each[T any](machines []machine, of func(machine) T) []T {
	all := make([]T, len(machines))
	for i, m := range machines {
		all[i] = of(m)
	}
	return all
}
