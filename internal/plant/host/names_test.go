package host

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"

	"kestrel/internal/pki"
	"kestrel/internal/pki/pkitest"
	"kestrel/internal/platform/wire"
	"kestrel/internal/rpc"
)

func TestANameIsStillFoundAfterARestartWithoutItsNameServer(t *testing.T) {
	path := filepath.Join(t.TempDir(), "names")
	restart := func(lookup func(context.Context, string) ([]string, error)) ([]string, error) {
		n, err := loadNames(path)
		if err != nil {
			t.Fatal(err)
		}
		n.lookup = lookup
		return n.resolve(t.Context(), "agent.plant.example:7443")
	}
	refuses := func(context.Context, string) ([]string, error) { return nil, errors.New("server failure") }
	hangs := func(context.Context, string) ([]string, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	}
	if got, err := restart(refuses); err == nil {
		t.Fatalf("a name that was never resolved gives %v", got)
	}
	if _, err := restart(func(context.Context, string) ([]string, error) { return []string{"192.0.2.7"}, nil }); err != nil {
		t.Fatal(err)
	}
	for name, lookup := range map[string]func(context.Context, string) ([]string, error){"refuses": refuses, "hangs": hangs} {
		if got, err := restart(lookup); err != nil || !slices.Equal(got, []string{"192.0.2.7:7443"}) {
			t.Errorf("with a name server that %s: %v, %v", name, got, err)
		}
	}
}

func TestAWrongAnswerErasesNoAddressThatHasWorked(t *testing.T) {
	const first, right, router, routerAgain = "127.0.0.2", "127.0.0.1", "127.0.0.3", "127.0.0.4"
	_, port, _ := net.SplitHostPort(pkitest.Serve(t, pki.AgentName("p01", 1), rpc.Handle(func(context.Context, pki.Name, struct{}) (bool, error) { return true, nil })))
	path := filepath.Join(t.TempDir(), "names")
	// restart returns how the last call ends, since each address at which a router takes the connection costs one.
	restart := func(answer ...string) (err error) {
		n, err := loadNames(path)
		if err != nil {
			t.Fatal(err)
		}
		defer n.close()
		n.lookup = func(context.Context, string) ([]string, error) { return answer, nil }
		if _, err := n.refresh(t.Context(), "agent.plant.example"); err != nil {
			t.Fatal(err)
		}
		client := n.learning(rpc.NewLANClient(&tls.Config{InsecureSkipVerify: true}, nil, n.dial))
		defer client.CloseIdleConnections()
		for range len(answer) + 1 {
			_, err = rpc.Call[bool](t.Context(), client, "agent.plant.example:"+port, "/", struct{}{})
		}
		return err
	}
	if restart(first) == nil || restart(right) != nil {
		t.Fatal("the agent does not answer at its new address, and only there")
	}
	if err := errors.Join(restart(router), restart(router)); err != nil {
		t.Errorf("with a router that takes no connection: %v", err)
	}
	for _, ip := range []string{router, routerAgain} {
		listener, err := net.Listen("tcp", net.JoinHostPort(ip, port))
		if err != nil {
			t.Skipf("this machine has no second loopback address: %v", err)
		}
		portal := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.NotFoundHandler()}}
		portal.Start()
		defer portal.Close()
	}
	if err := restart(router); err != nil {
		t.Errorf("with a router that takes it: %v", err)
	}
	if err := restart(router, routerAgain); err != nil {
		t.Errorf("with a router that takes it at two addresses: %v", err)
	}
}

func TestAMachineOpensItsPortAfterAWrongAnswerForItsOwnName(t *testing.T) {
	path := filepath.Join(t.TempDir(), "names")
	for _, answer := range []string{"127.0.0.1", "192.0.2.250"} {
		n, err := loadNames(path)
		if err != nil {
			t.Fatal(err)
		}
		n.lookup = func(context.Context, string) ([]string, error) { return []string{answer}, nil }
		listener, err := (&Machine{names: n}).Listen(t.Context(), "agent.plant.example:0")
		if n.close(); err != nil {
			t.Fatalf("with the answer %s: %v", answer, err)
		}
		_ = listener.Close()
	}
}

// anyAddress lets a machine listen at every address, and notes the last one.
type anyAddress struct {
	wire.Network
	opened string
}

func (n *anyAddress) Listen(address string) (net.Listener, error) {
	n.opened = address
	return net.Listen("tcp", "127.0.0.1:0")
}

func TestAMachineKeepsItsPortOpenToThePlantIfItsNameLeadsToLoopback(t *testing.T) {
	const own, moved = "192.0.2.7", "192.0.2.8"
	network := &anyAddress{}
	wire.Simulate(network)
	defer wire.Simulate(nil)
	path := filepath.Join(t.TempDir(), "names")
	for _, start := range []struct{ answer, want string }{
		{"127.0.0.1", "127.0.0.1"}, {own, own}, {"127.0.0.1", own}, {"127.0.1.1", own}, {"::1", own}, {moved, moved},
	} {
		n, err := loadNames(path)
		if err != nil {
			t.Fatal(err)
		}
		n.lookup = func(context.Context, string) ([]string, error) { return []string{start.answer}, nil }
		if _, err := n.refresh(t.Context(), "agent.plant.example"); err != nil {
			t.Fatal(err)
		}
		listener, err := (&Machine{names: n}).Listen(t.Context(), "agent.plant.example:7")
		if n.close(); err != nil {
			t.Fatal(err)
		}
		_ = listener.Close()
		if network.opened != start.want+":7" {
			t.Errorf("with the answer %s it listens at %s, want %s", start.answer, network.opened, start.want)
		}
	}
}
