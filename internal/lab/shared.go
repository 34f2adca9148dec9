package lab

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/config"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/node"
	"kestrel/internal/plan"
	"kestrel/internal/platform/logs"
)

// hostSize is the most nodes in one process. It keeps their open files far below the usual limits.
const hostSize = 250

// nodeHost is a process that runs several nodes of one plant.
type nodeHost struct {
	name  string
	nodes []machine
}

// nodeHosts returns none unless the nodes share processes. The hosts' nodes are the layout's own.
func (y *layout) nodeHosts() (all []nodeHost) {
	if y.Nodes != SharedProcesses {
		return nil
	}
	for _, p := range y.Plants {
		for nodes := range slices.Chunk(p.Nodes, hostSize) {
			all = append(all, nodeHost{fmt.Sprintf("%snodes-%d", ownPrefix, len(all)+1), nodes})
		}
	}
	return all
}

// placeSharedNodes gives each host a loopback address of its own. All use the same ports, of which one address has too few.
func (y *layout) placeSharedNodes(ports *ports) error {
	hosts := y.nodeHosts()
	if len(hosts) == 0 {
		return nil
	}
	claimed, err := ports.take(2 * hostSize)
	if err != nil {
		return err
	}
	ip := netip.AddrFrom4([4]byte{127, 1, 0, 0})
	for _, host := range hosts {
		ip = ip.Next()
		for i := range host.nodes {
			on := func(addr string) string {
				_, port, _ := net.SplitHostPort(addr)
				return net.JoinHostPort(ip.String(), port)
			}
			host.nodes[i].Addr, host.nodes[i].Camera = on(claimed[2*i]), on(claimed[2*i+1])
		}
	}
	return nil
}

func (l *Lab) hostPrograms() (all []keeper.Program) {
	for _, host := range l.layout.nodeHosts() {
		all = append(all, keeper.Program{Name: host.name, Args: l.serveArgs(host.name), Env: []string{"GOMAXPROCS=1", labNode}, Nice: crowdNice, Log: l.logFile(host.name)})
	}
	return all
}

// serveNodes runs the nodes as `kestrel node` would, each from its own configuration, until ctx ends or one fails.
func (l *Lab) serveNodes(ctx context.Context, nodes []machine) error {
	defer logs.Start(os.Stderr, true, slog.LevelInfo)()
	group, ctx := errgroup.WithContext(ctx)
	for _, m := range nodes {
		group.Go(func() error {
			cfg, err := config.LoadMachine(l.machineFile(m.Name.ID, configFile))
			if err == nil {
				err = node.Run(ctx, cfg)
			}
			if err != nil && ctx.Err() == nil {
				return fmt.Errorf("%s: %w", m.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// startSharedNodes starts a few hosts at a time. A whole fleet that enrols at once would swamp one machine.
func (l *Lab) startSharedNodes(ctx context.Context, limit time.Duration) error {
	const atOnce = 16
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, host := range l.layout.nodeHosts() {
		group.Go(func() error {
			if err := l.keeper().Do(ctx, keeper.Order{Action: keeper.Start, Names: []string{host.name}}); err != nil {
				return err
			}
			left := host.nodes
			return l.awaitProcess(ctx, host.name, nil, limit, func(ctx context.Context) error {
				for ; len(left) > 0; left = left[1:] {
					if err := l.judges(ctx, left[0]); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// Departures reads the logs of nodes that share processes, and returns each moment at which one stopped serving the version.
func (l *Lab) Departures(version plan.Version) ([]time.Time, error) {
	var moments []time.Time
	for _, host := range l.layout.nodeHosts() {
		log, err := os.Open(l.logFile(host.name))
		if err != nil {
			return nil, err
		}
		for lines := bufio.NewScanner(log); lines.Scan(); {
			var line struct {
				Time time.Time
				Msg  string
				Was  plan.Version
			}
			if json.Unmarshal(lines.Bytes(), &line) == nil && line.Msg == "serving" && line.Was == version {
				moments = append(moments, line.Time)
			}
		}
		_ = log.Close()
	}
	return moments, nil
}
