package rpc

import (
	"context"
	"net/http"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// PathEnrol takes an Enrolment and gives a pki.Grant. A site agent calls it at HQ's leader, and a node at an agent,
// which passes it on. It needs no certificate, since the request is signed.
const PathEnrol = "/enrol/v1/certificate"

// PathRatify takes a Spare from a site agent, and gives Holders. Only HQ's leader answers it.
const PathRatify = "/plant/v1/spare"

// PathSpares exchanges what a plant's agents know of their nodes' keys.
const PathSpares = "/lan/v2/spares"

// Spare is a machine that a plant's agents have admitted under a node's name.
type Spare struct {
	// Bar is the epoch of the last bar on the name that the agent knew of when it admitted the spare.
	Bar plan.Epoch `json:"bar,omitempty"`
	// Request is the machine's own signed request, so that an agent cannot name another machine's key.
	Request []byte `json:"request"`
	// Ends has the keys that the agent knew to have held the name.
	Ends []plan.KeyID `json:"ends,omitempty"`
	// Token is the hash of the join token that it showed.
	Token plan.Digest `json:"token"`
	// Sponsor is the key of the agent that admitted it.
	Sponsor plan.KeyID `json:"sponsor,omitempty"`
	// Holders comes alone. It has the keys with which the plant's nodes have called, unless they are ended.
	Holders map[fleet.NodeID][]plan.KeyID `json:"holders,omitempty"`
	// Admitted has those of the Holders that are spares, and that HQ is not known to have taken.
	Admitted map[plan.KeyID]plan.Admission `json:"admitted,omitempty"`
	// Agents comes with Holders. It has a request and certificate for each key of the plant's agents that is not ended.
	Agents []pki.Application `json:"agents,omitempty"`
	// Endings comes with Holders too, in case HQ has lost them. An agent of release 4 shows none.
	Endings *pki.Endings `json:"endings,omitempty"`
}

// Holders has the keys that HQ knows to hold the names of a plant's nodes, unless they are revoked.
type Holders struct {
	Keys map[fleet.NodeID][]plan.KeyID `json:"keys,omitempty"`
}

// maxEnrolment is small because anyone may call.
const maxEnrolment = 16 << 10

// Enrolment asks for a machine's first certificate, or its next.
type Enrolment struct {
	pki.Application
	// Token is the join token of a machine that is new.
	Token string `json:"token,omitempty"`
	// Trial asks only whether the machine would be accepted. The grant is then empty.
	Trial bool `json:"trial,omitempty"`
}

// MountEnrol serves PathEnrol.
func MountEnrol(mux *http.ServeMux, serve func(context.Context, pki.Name, Enrolment) (pki.Grant, error)) {
	mux.Handle("POST "+PathEnrol, http.MaxBytesHandler(Handle(serve), maxEnrolment))
}
