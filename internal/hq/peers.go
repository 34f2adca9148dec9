package hq

import (
	"context"
	"errors"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// peerAnswer is one replica's answer to a call that went to all.
type peerAnswer[T any] struct {
	replica pki.Name
	value   T
	err     error
}

// silence says why the replica has given no answer.
func (a peerAnswer[T]) silence() string {
	if errors.Is(a.err, pki.ErrStranger) {
		return a.err.Error()
	}
	return a.replica.ID + " does not answer"
}

// callPeer calls the replica with that number. It takes no other's answer, or one that two addresses lead to would count twice.
func callPeer[Out any](ctx context.Context, s *server, number int, path string, in any) (Out, error) {
	out, err := rpc.Call[Out](rpc.Expect(ctx, pki.ReplicaName(number)), s.peers, s.replicas[number-1], path, in)
	if errors.Is(err, pki.ErrStranger) {
		s.peers.CloseIdleConnections() // or that one would stay in use after the address is put right
	}
	return out, err
}

// askAll calls every replica, this one through local, and returns their answers once all are in or enough, which may be nil,
// says so. This replica counts as silent like any other when ctx ends, for its disk may hang.
func askAll[In, Out any](ctx context.Context, s *server, path string, local func(context.Context, pki.Name, In) (Out, error), in In,
	enough func([]peerAnswer[Out]) bool) []peerAnswer[Out] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arriving := make(chan peerAnswer[Out], len(s.replicas))
	for i := range s.replicas {
		name := pki.ReplicaName(i + 1)
		inTime := context.AfterFunc(ctx, func() { arriving <- peerAnswer[Out]{replica: name, err: ctx.Err()} })
		go func() {
			a := peerAnswer[Out]{replica: name}
			if i+1 == s.number {
				a.value, a.err = local(ctx, name, in)
			} else {
				a.value, a.err = callPeer[Out](ctx, s, i+1, path, in)
			}
			if inTime() {
				arriving <- a
			}
		}()
	}
	var answers []peerAnswer[Out]
	for len(answers) < len(s.replicas) && (enough == nil || !enough(answers)) {
		answers = append(answers, <-arriving)
	}
	return answers
}
