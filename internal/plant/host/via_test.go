package host

import "testing"

func TestALoopbackAddressIsReachedAtItsAgentsHost(t *testing.T) {
	for _, c := range []struct{ addr, agent, want string }{
		{"127.0.1.1:7402", "ipc1:7401", "ipc1:7402"},
		{"127.0.0.1:7402", "10.0.0.5:7401", "10.0.0.5:7402"},
		{"[::1]:7402", "[fd00::5]:7401", "[fd00::5]:7402"},
		{"10.0.0.7:7402", "ipc1:7401", "10.0.0.7:7402"},
		{"ipc2:7402", "ipc1:7401", "ipc2:7402"},
		{"127.0.0.3:7402", "127.0.0.2:7401", "127.0.0.3:7402"},
		{"127.0.0.3:7402", "localhost:7401", "127.0.0.3:7402"},
		{"", "ipc1:7401", ""},
	} {
		if got := Via(c.addr, c.agent); got != c.want {
			t.Errorf("%q from agent %s is %q, want %q", c.addr, c.agent, got, c.want)
		}
	}
}
