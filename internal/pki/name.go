// Package pki makes and checks identities: the cluster's CA, machines' certificates, plan signatures and tokens.
package pki

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Role is the part that a machine plays.
type Role string

// The roles of machines.
const (
	HQ   Role = "hq"
	Site Role = "site"
	Node Role = "node"
)

// MaxAgents is how many site agents a plant may have.
const MaxAgents = 2

// NodeHost is the one host that every node's certificate names, for ordinary HTTPS clients to check. It resolves nowhere.
const NodeHost = "node.kestrel.invalid"

// Name is what a certificate says of its holder. The zero Name is nobody.
type Name struct {
	Role Role
	// ID is "hq/1", "p01/site/1" or "p01/l01/n1".
	ID string
}

// ReplicaName returns the name of the nth HQ replica, counting from 1.
func ReplicaName(n int) Name { return Name{HQ, fmt.Sprintf("hq/%d", n)} }

// AgentName returns the name of a plant's nth site agent, counting from 1.
func AgentName(plant fleet.PlantID, n int) Name {
	return Name{Site, fmt.Sprintf("%s/site/%d", plant, n)}
}

// NodeName returns the name of a node.
func NodeName(id fleet.NodeID) Name { return Name{Node, string(id)} }

// ParseName reads a machine's name, whose form gives its role.
func ParseName(text string) (Name, error) {
	parts := strings.Split(text, "/")
	number := Name{ID: text}.Number()
	_, err := fleet.ParseScope(text)
	switch {
	case strings.Contains(text, joinPrefix+"/") && len(parts) > 3, strings.Contains(text, tokenPrefix) && len(parts) == 1:
		return Name{}, errors.New("this looks like a token, and not a machine's name: it is not repeated here, since it is a secret")
	case err != nil:
	case number >= 1 && text == ReplicaName(number).ID:
		return ReplicaName(number), nil
	case len(parts) != 3 || parts[0] == string(HQ):
	case parts[1] != string(Site):
		return NodeName(fleet.NodeID(text)), nil
	case number >= 1 && number <= MaxAgents && parts[2] == strconv.Itoa(number):
		return Name{Site, text}, nil
	}
	return Name{}, fmt.Errorf("%.80q is not a machine's name: write hq/NUMBER, PLANT/site/1, PLANT/site/2 or PLANT/LINE/NODE", text)
}

func (n Name) String() string { return n.ID }

// Plant returns the plant of an agent or node, and "" for anyone else.
func (n Name) Plant() fleet.PlantID {
	if n.Role != Site && n.Role != Node {
		return ""
	}
	return fleet.NodeID(n.ID).Plant()
}

// Number returns the number of a replica or agent, counting from 1.
func (n Name) Number() int {
	number, _ := strconv.Atoi(n.ID[strings.LastIndexByte(n.ID, '/')+1:])
	return number
}

// Peer returns the name of the machine at the other end of a connection that an Identity has verified.
func Peer(state *tls.ConnectionState) Name {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Name{}
	}
	return nameOf(state.PeerCertificates[0].URIs)
}

// PeerKey returns the key of the machine that Peer names.
func PeerKey(state *tls.ConnectionState) plan.KeyID {
	return keyID(state.PeerCertificates[0].RawSubjectPublicKeyInfo)
}

func (n Name) uri() *url.URL {
	return &url.URL{Scheme: "kestrel", Host: string(n.Role), Path: "/" + n.ID}
}

func nameOf(uris []*url.URL) Name {
	if len(uris) != 1 || uris[0].Scheme != "kestrel" {
		return Name{}
	}
	return Name{Role(uris[0].Host), strings.TrimPrefix(uris[0].Path, "/")}
}
