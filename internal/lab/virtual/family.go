package virtual

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"kestrel/internal/cli"
	"kestrel/internal/config"
	"kestrel/internal/hq"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/node"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site"
)

// stopLimit is far longer than any role takes to stop.
const stopLimit = 5 * time.Minute

// roles are started directly. Their commands would take over the log and the signals of the whole process.
var roles = map[pki.Role]func(context.Context, config.Machine) error{
	pki.HQ:   func(ctx context.Context, cfg config.Machine) error { return hq.Run(ctx, cfg, runtime.Needs) },
	pki.Site: site.Run,
	pki.Node: node.Run,
}

// family is a lab's programs, as its keeper sees them.
type family struct {
	*simulator
	mu      clock.Mutex
	members map[string]*member
}

type member struct {
	keeper.Program
	// process is the latest, or nil.
	process *process
	killed  bool
	// folders has a machine's data and identity.
	folders []string
}

func (m *member) status() keeper.Status {
	if m.process == nil {
		return keeper.Status{State: keeper.Stopped}
	}
	select {
	case <-m.process.ended:
		if m.killed {
			return keeper.Status{State: keeper.Stopped, Ended: "killed"}
		}
		return keeper.Status{State: keeper.Stopped, Ended: fmt.Sprintf("exit status %d", m.process.status)}
	default:
		return keeper.Status{State: keeper.Running}
	}
}

func (f *family) Status() map[string]keeper.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := map[string]keeper.Status{}
	for name, m := range f.members {
		all[name] = m.status()
	}
	return all
}

func (f *family) Do(_ context.Context, order keeper.Order) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var running, stopped []*member
	for _, name := range slices.Compact(slices.Sorted(slices.Values(order.Names))) {
		switch m := f.members[name]; {
		case m == nil:
			return fmt.Errorf("no process %q", name)
		case m.status().State == keeper.Running:
			running = append(running, m)
		default:
			stopped = append(stopped, m)
		}
	}
	switch order.Action {
	case keeper.Start:
		for _, m := range stopped {
			err = errors.Join(err, f.start(m))
		}
		return err
	case keeper.Kill:
		return f.kill(running)
	default:
		return errors.New("this needs real processes, so the test cannot run in virtual time")
	}
}

func (f *family) End() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return stop(slices.Collect(maps.Values(f.members)))
}

func (f *family) start(m *member) error {
	args := m.Args[1:]
	main := func(ctx context.Context, p *process) int { return cli.Run(ctx, args, p, p) }
	if run := roles[pki.Role(args[0])]; run != nil {
		cfg, err := config.LoadMachine(args[len(args)-1])
		if err != nil {
			return err
		}
		m.folders = []string{cfg.Data, cfg.Identity}
		main = func(ctx context.Context, p *process) int {
			if err := run(ctx, cfg); err != nil {
				_, _ = fmt.Fprintln(p, "kestrel:", err)
				return 1
			}
			return 0
		}
	}
	log, err := os.OpenFile(m.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	m.killed = false
	m.process = f.processes.start(m.Name, log, func(ctx context.Context, p *process) int {
		defer log.Close()
		return main(ctx, p)
	})
	return nil
}

// kill is SIGKILL. Goroutines can only be asked to stop, and then they tidy up. So their files are copied first, and put back after.
func (f *family) kill(members []*member) error {
	f.Settle()
	var folders []string
	for _, m := range members {
		folders = append(folders, m.folders...)
	}
	for _, folder := range folders {
		if err := takeImage(folder); err != nil {
			return err
		}
	}
	err := stop(members)
	for _, folder := range folders {
		err = errors.Join(err, putImageBack(folder))
	}
	return err
}

func stop(members []*member) error {
	members = slices.DeleteFunc(members, func(m *member) bool { return m.status().State != keeper.Running })
	for _, m := range members {
		m.killed = true
		m.process.die()
	}
	for _, m := range members {
		select {
		case <-m.process.ended:
		case <-time.After(stopLimit):
			return fmt.Errorf("%s has not stopped %v after its context ended", m.Name, stopLimit)
		}
	}
	return nil
}
