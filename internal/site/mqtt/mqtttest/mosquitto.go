// Package mqtttest runs Mosquitto and its clients for tests.
package mqtttest

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Broker is a Mosquitto that keeps nothing on disk.
type Broker struct {
	// Host is a loopback address of its own, so that no other test takes the port while the broker is down.
	Host, Port string
	// Flags are added to each client's.
	Flags   []string
	Process *exec.Cmd

	t       *testing.T
	program string
}

// New returns a broker that has not started.
func New(t *testing.T) *Broker {
	program, err := exec.LookPath("mosquitto")
	if err != nil {
		program, err = exec.LookPath("/usr/sbin/mosquitto")
	}
	_, noClients := exec.LookPath("mosquitto_sub")
	host := [4]byte{127, 2, byte(rand.N(256)), byte(1 + rand.N(254))}
	port, noAddress := freePort(host)
	if err = errors.Join(err, noClients, noAddress); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("this test needs Linux, and apt-get install mosquitto mosquitto-clients: %v", err)
	}
	b := &Broker{Host: net.IP(host[:]).String(), Port: strconv.Itoa(port), t: t, program: program}
	b.must(err)
	return b
}

// freePort does not listen. Another test's child keeps the socket between its fork and exec, and would pass for the broker.
func freePort(host [4]byte) (int, error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return 0, err
	}
	err = errors.Join(unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.Bind(socket, &unix.SockaddrInet4{Addr: host}))
	bound, unnamed := unix.Getsockname(socket)
	if err := errors.Join(err, unnamed, unix.Close(socket)); err != nil {
		return 0, err
	}
	return bound.(*unix.SockaddrInet4).Port, nil
}

func (b *Broker) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// Address returns HOST:PORT.
func (b *Broker) Address() string { return net.JoinHostPort(b.Host, b.Port) }

// Start returns once the broker listens. It takes anybody, unless the settings say otherwise.
func (b *Broker) Start(settings ...string) {
	path := filepath.Join(b.t.TempDir(), "mosquitto.conf")
	b.must(os.WriteFile(path, fmt.Appendf(nil, "user root\nlistener %s %s\nallow_anonymous true\n%s\n", b.Port, b.Host, strings.Join(settings, "\n")), 0o600))
	b.Process = b.start(exec.CommandContext(b.t.Context(), b.program, "-c", path))
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if conn, err := net.Dial("tcp", b.Address()); err == nil {
			b.must(conn.Close())
			return
		} else if time.Since(began) > time.Minute {
			b.t.Fatal(err)
		}
	}
}

func (b *Broker) start(cmd *exec.Cmd) *exec.Cmd {
	b.must(cmd.Start())
	b.t.Cleanup(func() { _ = cmd.Wait() })
	return cmd
}

// Kill ends the broker, and all that it retains.
func (b *Broker) Kill() {
	b.must(b.Process.Process.Kill())
	_ = b.Process.Wait()
}

func (b *Broker) client(program string, args ...string) *exec.Cmd {
	return exec.CommandContext(b.t.Context(), program, append(append([]string{"-h", b.Host, "-p", b.Port, "-q", "1"}, b.Flags...), args...)...)
}

// Publish runs mosquitto_pub.
func (b *Broker) Publish(topic, payload string, flags ...string) {
	if out, err := b.client("mosquitto_pub", append(flags, "-t", topic, "-m", payload)...).CombinedOutput(); err != nil {
		b.t.Fatalf("mosquitto_pub: %v: %s", err, out)
	}
}

// Subscribe runs mosquitto_sub, which speaks MQTT 3.1.1, until the test ends. The result returns the messages so far.
func Subscribe[T any](b *Broker, filter string) func() []T {
	out, err := os.Create(filepath.Join(b.t.TempDir(), "messages"))
	b.must(err)
	defer out.Close()
	cmd := b.client("mosquitto_sub", "-t", filter)
	cmd.Stdout = out
	b.start(cmd)
	return func() (all []T) {
		text, err := os.ReadFile(out.Name())
		b.must(err)
		for line := range strings.Lines(string(text)) {
			if strings.HasSuffix(line, "\n") {
				all = append(all, *new(T))
				b.must(json.Unmarshal([]byte(line), &all[len(all)-1]))
			}
		}
		return all
	}
}
