package hq

import (
	"context"
	"sync"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// peerAnswer is one replica's answer to a call that went to all.
type peerAnswer[T any] struct {
	replica pki.Name
	value   T
	err     error
}

// askAll calls every replica, this one through local, and returns their answers once enough says so or all are in.
func askAll[In, Out any](ctx context.Context, s *server, path string, local func(context.Context, pki.Name, In) (Out, error), in In,
	enough func([]peerAnswer[Out]) bool) []peerAnswer[Out] {
	ctx, cancel := context.WithCancel(ctx)
	var askers sync.WaitGroup
	defer askers.Wait()
	defer cancel()
	arriving := make(chan peerAnswer[Out], len(s.replicas))
	for i, addr := range s.replicas {
		askers.Go(func() {
			a := peerAnswer[Out]{replica: pki.ReplicaName(i + 1)}
			if i+1 == s.number {
				a.value, a.err = local(ctx, a.replica, in)
			} else {
				a.value, a.err = rpc.Call[Out](ctx, s.peers, addr, path, in)
			}
			arriving <- a
		})
	}
	var answers []peerAnswer[Out]
	for len(answers) < len(s.replicas) && !enough(answers) {
		answers = append(answers, <-arriving)
	}
	return answers
}
