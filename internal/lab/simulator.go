package lab

import (
	"context"
	"errors"
	"io"
	"net"
	"os"

	"kestrel/internal/lab/keeper"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/wire"
)

// Simulator runs a lab's programs and commands inside this process, in the operating system's place. Package virtual has one.
type Simulator interface {
	// Family returns the programs, none of which runs yet.
	Family([]keeper.Program) keeper.Family
	// Execute runs a command whose default configuration is given. It returns the exit status, or -1 if ctx has ended it.
	Execute(ctx context.Context, config string, args []string, stdout, stderr io.Writer) int
	// Settle returns once all else waits. Nothing then happens until the caller waits too.
	Settle()
}

// startSimulatedKeeper is startKeeper with a goroutine for the process.
func (l *Lab) startSimulatedKeeper(ports *ports) error {
	lock, err := durable.Lock(l.ownDir())
	if err != nil {
		return err
	}
	listener, err := wire.Listen(l.layout.Keeper)
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	held := *ports
	ports.claims = nil
	leash, owner := io.Pipe()
	l.leash, l.keeperGone = owner, make(chan struct{})
	go func() {
		defer close(l.keeperGone)
		defer held.close()
		defer l.holdRealPorts()()
		defer lock.Close()
		err := keeper.ServeFamily(context.Background(), listener, l.layout.endpoint(l.layout.Keeper), l.simulator.Family(l.programs()), leash)
		if err != nil {
			_ = os.WriteFile(l.logFile(keeperName), []byte(err.Error()), 0o644)
		}
	}()
	return nil
}

// holdRealPorts opens the lab's addresses in the kernel too, and never answers there. A test that goes round package wire
// then stops virtual time, and fails. If it were refused, it could take a running machine for a dead one, and pass.
func (l *Lab) holdRealPorts() (release func()) {
	var open []net.Listener
	for _, m := range l.layout.machines() {
		for _, addr := range []string{m.Addr, m.Camera} {
			if addr == "" {
				continue
			}
			if listener, err := net.Listen("tcp", addr); err == nil {
				open = append(open, listener)
			}
		}
	}
	return func() {
		for _, listener := range open {
			_ = listener.Close()
		}
	}
}
