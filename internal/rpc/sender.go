package rpc

import (
	"context"
	"fmt"
	"net/http"

	"kestrel/internal/pki"
)

// TLS checks a machine's role and plant, and not its name. An address can lead to the wrong machine of the right role:
// after a failover, behind a balancer, or when it is given out again. So whoever counts machines, or files an answer under
// one, takes the name from the certificate.

// Sender returns the machine that gave a response. It is the zero Name if the response did not come over TLS.
func Sender(resp *http.Response) pki.Name { return pki.Peer(resp.TLS) }

type expectedKey struct{}

// Expect makes the calls with the context fail with pki.ErrStranger if another machine answers. That one may have acted
// on the call all the same.
func Expect(ctx context.Context, machine pki.Name) context.Context {
	return context.WithValue(ctx, expectedKey{}, machine)
}

func checkSender(ctx context.Context, resp *http.Response) error {
	if expected, ok := ctx.Value(expectedKey{}).(pki.Name); ok && Sender(resp) != expected {
		return fmt.Errorf("%w: %s answers at the address of %s", pki.ErrStranger, Sender(resp), expected)
	}
	return nil
}
