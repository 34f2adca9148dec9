package replica

import (
	"context"
	"net/http"

	"kestrel/internal/rpc"
)

// checkCaller calls a peer back at its listed address. A spare machine with a copy of the peer's identity can call the
// replicas, and would otherwise vote beside the real one, or replace the cluster's state in a drill.
//
// A peer that cannot be called back may still boot, since it may only be slow. It may not override the log.
func (r *Replica) checkCaller(ctx context.Context, from int, in reportRequest) error {
	r.mu.Lock()
	known := r.peerNonces[from] == in.Nonce
	r.mu.Unlock()
	overrides := in.Pause.For > 0
	if known && !overrides {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callBackLimit)
	defer cancel()
	back := reportRequest{Nonce: r.nonce, To: from, Size: r.size(), CallsBack: true}
	answer, err := call[report](ctx, r, from, reportPath, back, silenceLimit)
	switch {
	case err == nil && answer.Nonce != in.Nonce:
		return rpc.Errorf(http.StatusConflict, "another process is %s, at %s; a copy for a drill must list only itself under replicas",
			names(from), r.addrs[from-1])
	case err != nil && overrides:
		return rpc.Errorf(http.StatusConflict, "the caller is not the %s that is listed at %s, or cannot be reached there", names(from), r.addrs[from-1])
	}
	return nil
}
