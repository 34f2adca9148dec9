package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"kestrel/internal/lab/keeper"
	"kestrel/internal/lab/network"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/wire"
)

const (
	// firstClaim is the descriptor of the first port claim that the keeper inherits.
	firstClaim = 3
	// crowd is the number of nodes above which each gets one core, which keeps 3,000 well under the usual 32,768 threads.
	// With more, each part would wake a second thread to look for work, on cores that other nodes need.
	crowd = 50
	// crowdNice keeps HQ, agents and links, which have machines of their own in a real fleet, from queueing behind shared processes.
	crowdNice = 19
)

// Serve runs one of the lab's own processes, the keeper, a network or a host of nodes, until ctx ends.
// The lab starts them as `kestrel lab serve NAME --dir DIR`.
func (l *Lab) Serve(ctx context.Context, name string) error {
	if name == keeperName {
		return l.keep(ctx)
	}
	for _, host := range l.layout.nodeHosts() {
		if host.name == name {
			return l.serveNodes(ctx, host.nodes)
		}
	}
	config, known := l.layout.networks()[name]
	if !known {
		return BadInput("the lab has no network %q", name)
	}
	for i, host := range config.Hosts {
		config.Hosts[i].Identity = l.machineFile(host.Name, identityDir)
	}
	listener, err := wire.Listen(config.Addr)
	if err != nil {
		return err
	}
	return network.Serve(ctx, listener, config)
}

func (l *Lab) keep(ctx context.Context) error {
	for i := range l.layout.Claims {
		syscall.CloseOnExec(firstClaim + i)
	}
	// Whoever asks whether the lab is running holds the lock for an instant.
	lock, err := durable.Lock(l.ownDir())
	for tries := 0; errors.Is(err, durable.ErrLocked) && tries < 50 && clock.Sleep(ctx, pollInterval); tries++ {
		lock, err = durable.Lock(l.ownDir())
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	listener, err := wire.Listen(l.layout.Keeper)
	if err != nil {
		return err
	}
	return keeper.Serve(ctx, listener, l.layout.endpoint(l.layout.Keeper), l.programs(), os.Stdin)
}

func (l *Lab) serveArgs(name string) []string {
	return []string{l.layout.Binary, "lab", "serve", name, "--dir", l.dir}
}

// labNode lets a node take simulated models that kill or crash it.
const labNode = runtime.LabVariable + "=1"

func (l *Lab) programs() []keeper.Program {
	all := l.hostPrograms()
	for name := range l.layout.networks() {
		all = append(all, keeper.Program{Name: name, Args: l.serveArgs(name), Log: l.logFile(name)})
	}
	cores := map[pki.Role][]string{pki.HQ: {"GOMAXPROCS=4"}, pki.Site: {"GOMAXPROCS=4"}, pki.Node: {"GOMAXPROCS=2"}}
	nice := map[pki.Role]int{}
	if len(l.layout.withRole(pki.Node)) > crowd {
		// They keep their priority. At the lowest, some waited for a second while cores stood idle.
		cores[pki.Node] = []string{"GOMAXPROCS=1"}
	}
	if l.layout.Nodes == SharedProcesses {
		// Hundreds of agents are a crowd too. Ahead of the nodes, their work would keep every node from hearing of it.
		cores[pki.Site], nice[pki.Site] = []string{"GOMAXPROCS=1"}, crowdNice
	}
	for _, m := range l.layout.machines() {
		if m.Name.Role == pki.Node && l.layout.Nodes == SharedProcesses {
			continue
		}
		all = append(all, keeper.Program{
			Name: m.Name.ID, Env: append(cores[m.Name.Role], labNode), Nice: nice[m.Name.Role], Log: l.logFile(m.Name.ID),
			Args: []string{l.layout.Binary, string(m.Name.Role), "--config", l.machineFile(m.Name.ID, configFile)},
		})
	}
	return all
}

// startKeeper starts the keeper on a leash, and hands it the port claims.
func (l *Lab) startKeeper(ctx context.Context, ports *ports) error {
	if l.simulator != nil {
		return l.startSimulatedKeeper(ports)
	}
	log, err := os.Create(l.logFile(keeperName))
	if err != nil {
		return err
	}
	defer log.Close()
	args := l.serveArgs(keeperName)
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = l.dir, log, log, ports.claims
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // so that the terminal's signals reach only the owner
	if l.leash, err = cmd.StdinPipe(); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	l.keeperGone = make(chan struct{})
	go func() {
		defer close(l.keeperGone)
		_ = cmd.Wait() // its log says more than its exit status
	}()
	for {
		_, err := l.keeper().Status(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-l.keeperGone:
			return fmt.Errorf("the lab's keeper has ended%s", l.logTail(keeperName))
		default:
		}
		if !clock.Sleep(ctx, pollInterval) {
			return fmt.Errorf("wait for the lab's keeper: %w", err)
		}
	}
}
