// Package config defines the files that tell a machine or an operator where everything is.
package config

// Machine configures one HQ replica, site agent or node. LoadMachine fills in what its file leaves out.
type Machine struct {
	// Name is hq/1, p01/site/1 or p01/l01/n1. Its form gives the role.
	Name string `yaml:"name"`
	// Join is the token with which a site agent or node enrols at its first start.
	Join string `yaml:"join,omitempty"`
	// JoinMissing says why the variable or file that should hold Join gave none. That is no fault once the machine has enrolled.
	JoinMissing string `yaml:"-"`
	// Identity is the folder with the machine's keys and certificates. It lies outside Data, and outlives a lost disk.
	Identity string `yaml:"identity"`
	// Data is the folder for all that the machine stores.
	Data string `yaml:"data"`
	// Listen is the address of the machine's one TLS port.
	Listen string `yaml:"listen"`
	// Advertise is the address at which a node's neighbours reach that port. Without it the node finds its own.
	// That is right unless addresses are translated within the plant, so set it only then. There is no gain to measure.
	// See journal/lab-network.md.
	Advertise string `yaml:"advertise,omitempty"`
	// Camera is the address of a node's inference port.
	Camera string `yaml:"camera,omitempty"`
	// Replicas lists every HQ replica's address, hq/1 first. Replicas and agents need it.
	Replicas []string `yaml:"replicas,omitempty"`
	// Agents lists every site agent of the plant, site/1 first. Agents and nodes need it.
	Agents []string `yaml:"agents,omitempty"`
	// Proxy is the URL of an HTTP proxy for connections to HQ replicas.
	Proxy string `yaml:"proxy,omitempty"`
	// PlantProxy is the URL of an HTTP proxy for connections within the plant.
	// Both are off because a proxy adds one or two round trips to each connection, and gains only the way through a firewall.
	// Set them where that allows no direct one. See journal/slow-links.md and journal/lab-network.md.
	PlantProxy string `yaml:"plant_proxy,omitempty"`
	// SignOn and Pages are only for a replica. With SignOn people need no tokens, and lose their access with their
	// account. With Pages browsers need not trust the cluster's CA. Neither gain was measured. They are off because they need
	// the company's identity provider and certificate: set them if it has those. See journal/sign-on.md.
	SignOn *SignOn `yaml:"sign_on,omitempty"`
	Pages  *Pages  `yaml:"pages,omitempty"`
	// MQTT is only for a site agent. With it PLCs and an MES hear of their lines' versions and alarms. It is off because it
	// needs the plant's broker: set it if there is one. See journal/mqtt.md.
	MQTT *MQTT `yaml:"mqtt,omitempty"`
}

// Operator configures the command line, for HQ's commands with Replicas and for a plant's with Agents.
type Operator struct {
	Replicas []string `yaml:"replicas,omitempty"`
	Agents   []string `yaml:"agents,omitempty"`
	// CA is the path of the cluster's CA certificate.
	CA string `yaml:"ca"`
	// Token may be left out at HQ, by someone who signs on through its identity provider.
	Token string `yaml:"token,omitempty"`
	// Proxy is the URL of an HTTP proxy for every connection that a command makes to those machines.
	// It is off, and to be set, for the same reasons as a machine's Proxy. See journal/slow-links.md.
	Proxy string `yaml:"proxy,omitempty"`
}
