// Package lab runs a whole fleet as real processes on one machine, on loopback, with shaped links and faults on demand.
// The roles know nothing of it: it gives them ordinary configuration files, in which the links are HTTP proxies.
//
//	l, err := lab.Up(ctx, lab.Options{Binary: kestrel, Dir: dir, Fleet: "fleet.yaml", Model: "m1"})
//	defer l.Down()
//	w, err := l.Watch("m1", l.Traffic()) // traffic, with every verdict checked
//	err = l.Cut(ctx, "p01", lab.Both, lab.Blackhole)
//	out, err := l.Run(ctx, "status", "-o", "json")
//	err = w.Stop()
//	checked, err := w.Verdicts.Finish()
//
// Such a lab dies with the process that started it, even on SIGKILL. Any number may start at once, since each claims its
// own ports outside the ephemeral range. A node runs with GOMAXPROCS=2, or 1 in fleets of over 50, and a replica with 4.
package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
)

var (
	// ErrBadInput matches an error in what the caller asked for, such as a name that the lab does not have.
	ErrBadInput = errors.New("bad input")
	// ErrDown matches the error of a call that needs the lab to be running.
	ErrDown = errors.New("not running")
)

type inputError struct{ error }

func (e inputError) Unwrap() []error { return []error{e.error, ErrBadInput} }

// BadInput returns an error that matches ErrBadInput.
func BadInput(format string, args ...any) error { return inputError{fmt.Errorf(format, args...)} }

// Lab is a handle on the lab in one folder. It is safe for concurrent use.
type Lab struct {
	dir    string
	layout layout
	// leash and keeperGone are set in the handle that started the lab.
	leash      io.WriteCloser
	keeperGone chan struct{}
	// firsts has the folder of each model name's first version, in that handle too.
	firsts map[fleet.ModelName]string
	// unused has the claimed addresses that no process got, in that handle too.
	unused []string
	// simulator is nil for real processes.
	simulator Simulator

	mu sync.Mutex
	hq *hqclient.Client
}

// Open returns a handle on the lab in dir, whether or not it is running.
func Open(dir string) (*Lab, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	l := &Lab{dir: dir}
	if err := durable.Load(l.layoutFile(), layoutFormat, &l.layout); errors.Is(err, fs.ErrNotExist) {
		return nil, BadInput("there is no lab in %s: start one with kestrel lab up", dir)
	} else if err != nil {
		return nil, err
	}
	return l, nil
}

// Dir returns the lab's folder.
func (l *Lab) Dir() string { return l.dir }

// Binary returns the path of the kestrel that the lab runs.
func (l *Lab) Binary() string { return l.layout.Binary }

// CA returns the path of the cluster's CA certificate.
func (l *Lab) CA() string { return filepath.Join(l.dir, pki.CAFile) }

// OperatorConfig returns the path of the configuration for HQ's commands. Its token is an admin's.
func (l *Lab) OperatorConfig() string { return filepath.Join(l.dir, "operator.yaml") }

// PlantConfig returns the path of the configuration for a plant's own commands.
func (l *Lab) PlantConfig(plant fleet.PlantID) string {
	return filepath.Join(l.dir, string(plant)+".yaml")
}

func (l *Lab) layoutFile() string  { return filepath.Join(l.dir, "lab.json") }
func (l *Lab) machinesDir() string { return filepath.Join(l.dir, "machines") }
func (l *Lab) ownDir() string      { return filepath.Join(l.dir, ".lab") }

// machineFile returns a path in the folder of one replica, agent or node.
func (l *Lab) machineFile(name, file string) string {
	return filepath.Join(l.machinesDir(), name, file)
}

// logFile returns the log of a machine, or of one of the lab's own processes.
func (l *Lab) logFile(name string) string {
	if own, ok := strings.CutPrefix(name, ownPrefix); ok {
		return filepath.Join(l.ownDir(), own+".log")
	}
	return l.machineFile(name, "log")
}

// Command returns a kestrel command that acts as the lab's operator, unless it is given another --config.
func (l *Lab) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, l.layout.Binary, args...)
	cmd.Env = append(os.Environ(), "KESTREL_CONFIG="+l.OperatorConfig())
	if l.simulator != nil {
		panic("a lab in virtual time starts no real process: use Run or Execute") // a test might expect an error
	}
	return cmd
}

// Execute runs a command as Command would, and returns its exit status. That is -1 if it was killed or did not start.
func (l *Lab) Execute(ctx context.Context, stdout, stderr io.Writer, args ...string) (status int, err error) {
	if l.simulator != nil {
		if status = l.simulator.Execute(ctx, l.OperatorConfig(), args, stdout, stderr); status != 0 {
			err = fmt.Errorf("exit status %d", status)
		}
		return status, err
	}
	cmd := l.Command(ctx, args...)
	cmd.Stdout, cmd.Stderr = stdout, stderr
	err = cmd.Run()
	return cmd.ProcessState.ExitCode(), err
}

// Run executes a command and returns its output. The error of one that fails quotes its stderr.
// On real processes, it wraps the *exec.ExitError.
func (l *Lab) Run(ctx context.Context, args ...string) ([]byte, error) {
	var stdout, stderr bytes.Buffer
	_, err := l.Execute(ctx, &stdout, &stderr, args...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		exit.Stderr = stderr.Bytes()
	}
	if err != nil {
		err = fmt.Errorf("kestrel %s: %w\n%s", strings.Join(args, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return stdout.Bytes(), err
}

// running reports whether the keeper lives. Unlike a pid or a port, its lock cannot have passed to a stranger.
func (l *Lab) running() bool { return durable.Locked(l.ownDir()) }

func (l *Lab) checkRunning() error {
	if !l.running() {
		return fmt.Errorf("the lab in %s is %w", l.dir, ErrDown)
	}
	return nil
}

func (l *Lab) keeper() keeper.Client { return keeper.Client(l.layout.endpoint(l.layout.Keeper)) }

// Down kills every process, and returns once they are gone. The folder stays. A lab that is down already is no error.
func (l *Lab) Down() error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	l.mu.Lock()
	if l.hq != nil {
		l.hq.Close()
	}
	l.mu.Unlock()
	if l.leash != nil {
		_ = l.leash.Close()
	}
	for l.running() {
		err := l.keeper().Quit(ctx)
		if !clock.Sleep(ctx, pollInterval) {
			return errors.Join(fmt.Errorf("the lab in %s does not stop", l.dir), err)
		}
	}
	if l.keeperGone != nil {
		select {
		case <-l.keeperGone:
		case <-ctx.Done():
			return fmt.Errorf("the keeper of the lab in %s does not exit", l.dir)
		}
	}
	return nil
}
