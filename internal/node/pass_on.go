package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
	"kestrel/oip"
)

// A node with two slots may have to load its fallback, as when a shadow had that one's slot. The withdrawn version should
// judge no part that a line mate can, and the node should refuse none. So it passes them on, and hands back that one's verdicts.

func (n *node) mountPassedParts(mux *http.ServeMux) {
	port := oip.Port(wholePort{n, func(c cameraPort) oip.Inspector {
		c.passed = true
		return c
	}})
	mux.Handle("POST "+rpc.PathPassOn+"/", rpc.Only(http.StripPrefix(rpc.PathPassOn, port), pki.Node))
}

// substitute returns the address of the line mate that is to judge the next part, or "".
func (c cameraPort) substitute() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t := c.rules.Track(c.model); t != nil {
		if addrs := t.Substitutes(); len(addrs) > 0 {
			return addrs[rand.N(len(addrs))]
		}
	}
	return ""
}

// passOn asks only one line mate, since a frame that crashes models must not reach them all. The station may try the others.
// refusal is why the node has given no verdict itself.
func (c cameraPort) passOn(ctx context.Context, p oip.Part, refusal error) (oip.Verdict, error) {
	addr := c.substitute()
	if addr == "" || c.passed || errors.Is(refusal, oip.ErrBadInput) || errors.Is(refusal, ErrCrashedOnPart) {
		return oip.Verdict{}, refusal
	}
	request, err := oip.NewLineRequest(string(c.id.Line()), p.ID, p.Images...)
	if err != nil {
		return oip.Verdict{}, refusal
	}
	ctx, cancel := context.WithTimeout(ctx, coverTimeout)
	defer cancel()
	verdict, err := request.For(string(c.model)).Send(ctx, c.LAN.Transport, "https://"+addr+rpc.PathPassOn)
	switch {
	case errors.Is(err, oip.ErrBadInput):
		return oip.Verdict{}, err
	case err != nil:
		return oip.Verdict{}, refusal
	}
	verdict.Via = string(c.id)
	return verdict, nil
}
