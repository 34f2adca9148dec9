package rpc

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"kestrel/internal/pki"
)

func TestARevocationEndsACallInProgressAtEitherEnd(t *testing.T) {
	for _, name := range []string{"server/call", "client/call", "server/stream", "client/stream"} {
		t.Run(name, func(t *testing.T) {
			end, kind, _ := strings.Cut(name, "/")
			authority, err := pki.NewAuthority()
			identity := func(name pki.Name) *pki.Identity {
				dir := t.TempDir()
				issued := authority.Issue(dir, name)
				id, loaded := pki.Load(dir)
				err = errors.Join(err, issued, loaded)
				return id
			}
			agent, node := identity(pki.AgentName("p01", 1)), identity(pki.NodeName("p01/l01/n1"))
			listener, listening := net.Listen("tcp", "127.0.0.1:0")
			if err := errors.Join(err, listening); err != nil {
				t.Fatal(err)
			}
			handle, newClient := Handle[struct{}, bool], NewClient
			if kind == "stream" {
				handle, newClient = HandleStream[struct{}, bool], NewBulkClient
			}
			handler := handle(func(ctx context.Context, _ pki.Name, _ struct{}) (bool, error) {
				if end == "client" {
					node.Revoke(agent.KeyID())
					return true, nil
				}
				agent.Revoke(node.KeyID())
				<-ctx.Done()
				return false, Errorf(http.StatusForbidden, "%v", context.Cause(ctx))
			})
			var server sync.WaitGroup
			t.Cleanup(server.Wait)
			server.Go(func() { _ = Serve(t.Context(), listener, agent.ServerTLS(), ServeTrusted(agent, handler)) })

			client := CallTrusted(node, newClient(node.ClientTLS(pki.Site), nil))
			defer client.CloseIdleConnections()
			ask := func(ctx context.Context, in struct{}) (bool, error) {
				return Call[bool](ctx, client, listener.Addr().String(), "/", in)
			}
			if kind == "stream" {
				stream := NewStream[struct{}, bool](t.Context(), client, listener.Addr().String(), "/")
				defer stream.Close()
				ask = stream.Ask
			}
			for range 3 {
				if answered, err := ask(t.Context(), struct{}{}); answered || err == nil {
					t.Fatal("the call went through")
				}
			}
		})
	}
}
