package rpc

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"testing"

	"kestrel/internal/pki"
)

func TestAnAnswersSenderComesFromItsCertificate(t *testing.T) {
	authority, err := pki.NewAuthority()
	identity := func(name pki.Name) *pki.Identity {
		dir := t.TempDir()
		issued := authority.Issue(dir, name)
		id, loaded := pki.Load(dir)
		err = errors.Join(err, issued, loaded)
		return id
	}
	agent, node := identity(pki.AgentName("p01", 2)), identity(pki.NodeName("p01/l01/n1"))
	listener, listening := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err, listening); err != nil {
		t.Fatal(err)
	}
	yes := func(context.Context, pki.Name, struct{}) (bool, error) { return true, nil }
	mux := http.NewServeMux()
	mux.Handle("/call", Handle(yes))
	mux.Handle("/stream", HandleStream(yes))
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { _ = Serve(t.Context(), listener, agent.ServerTLS(), mux) })
	client, addr := NewBulkClient(node.ClientTLS(pki.Site), nil), listener.Addr().String()
	defer client.CloseIdleConnections()

	if _, sender, err := CallNamed[bool](t.Context(), client, addr, "/call", struct{}{}); err != nil || sender != agent.Name {
		t.Errorf("a call is answered by %q: %v", sender, err)
	}
	stream := NewStream[struct{}, bool](t.Context(), client, addr, "/stream")
	defer stream.Close()
	if _, err := stream.Ask(t.Context(), struct{}{}); err != nil || stream.Sender() != agent.Name {
		t.Errorf("a stream is answered by %q: %v", stream.Sender(), err)
	}
	for number, want := range map[int]error{1: pki.ErrStranger, 2: nil} {
		ctx := Expect(t.Context(), pki.AgentName("p01", number))
		if answer, err := Call[bool](ctx, client, addr, "/call", struct{}{}); !errors.Is(err, want) || answer != (want == nil) {
			t.Errorf("a call that expects site/%d gives %v, %v", number, answer, err)
		}
	}
}
