// Package config defines the files that tell a machine or an operator where everything is.
package config

// Machine configures one HQ replica, site agent or node. LoadMachine fills in what its file leaves out.
type Machine struct {
	// Name is hq/1, p01/site/1 or p01/l01/n1. Its form gives the role.
	Name string `yaml:"name"`
	// Join is the token with which a site agent or node enrols at its first start.
	Join string `yaml:"join,omitempty"`
	// Identity is the folder with the machine's keys and certificates. It lies outside Data, and outlives a lost disk.
	Identity string `yaml:"identity"`
	// Data is the folder for all that the machine stores.
	Data string `yaml:"data"`
	// Listen is the address of the machine's one TLS port.
	Listen string `yaml:"listen"`
	// Advertise is the address at which a node's neighbours reach that port. Without it the node finds its own.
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
	PlantProxy string `yaml:"plant_proxy,omitempty"`
	// SignOn and Pages are only for a replica.
	SignOn *SignOn `yaml:"sign_on,omitempty"`
	Pages  *Pages  `yaml:"pages,omitempty"`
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
	Proxy string `yaml:"proxy,omitempty"`
}
