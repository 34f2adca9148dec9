package main

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/lab/bench"
)

// The ports, besides the replicas'. Each node of a plant has two of its own, so that any number can share a host.
const (
	clockPort       = 7399
	firstAgentPort  = 7401
	firstNodePort   = 9000
	firstCameraPort = 11000
	maxNodes        = 2000
)

// setup is what all hosts know.
type setup struct {
	kestrel, cluster, work, results string
	host, operator                  string
	replicas                        []string
	plants                          []plant
	size, newSize                   int64
	soak                            time.Duration
	start                           time.Time
	rounds                          []round
}

// plant has its agents and cameras on its first host, and its nodes on the others, or on that one if it is alone.
type plant struct {
	id    fleet.PlantID
	hosts []string
	nodes []node
}

type node struct {
	id                   fleet.NodeID
	host, listen, camera string
}

func parseSetup(args []string) (*setup, error) {
	s, flags := &setup{}, flag.NewFlagSet("machines run", flag.ContinueOnError)
	flags.StringVar(&s.kestrel, "kestrel", "kestrel", "the `program` to time")
	flags.StringVar(&s.cluster, "cluster", "", "the `folder` that 'kestrel hq init' made, which names the replicas' hosts")
	flags.StringVar(&s.work, "work", "", "a new `folder` for this host's data and logs")
	flags.StringVar(&s.results, "results", "", "the `file` for this host's results")
	flags.StringVar(&s.host, "host", "", "this host's `name`, as the others have it")
	flags.StringVar(&s.operator, "operator", "", "the `host` that gives the commands, and whose clock counts")
	plants := flags.String("plants", "", "each plant's `hosts`: a,b is two plants, and a+b+c one whose nodes are on b and c")
	nodes := flags.Int("nodes", 125, "the number of nodes in each plant")
	flags.Int64Var(&s.size, "size", 1e6, "the `bytes` of the model to fall back to")
	flags.Int64Var(&s.newSize, "new-size", 1e6, "the `bytes` of each round's model; allow for their delivery in the lead")
	start := flags.Int64("start", 0, "when the first round begins, in Unix `seconds`; the fleet must be up by then")
	cases := flags.String("cases", "plain:10", "the `cases` and how many rounds of each, out of "+strings.Join(caseNames(), ", "))
	lead := flags.Duration("lead", 8*time.Second, "the time from the start of each rollout to its rollback, unless its case has one, as in gated:1:33m")
	flags.DurationVar(&s.soak, "soak", 0, "the min_soak of a gated round, if not the default")
	if err := flags.Parse(args); err != nil {
		return nil, err
	}
	if slices.Contains([]string{s.cluster, s.work, s.results, s.host, s.operator, *plants}, "") || *start == 0 {
		return nil, errors.New("give --cluster, --work, --results, --host, --operator, --plants and --start")
	}
	if *nodes < 1 || *nodes > maxNodes || min(s.size, s.newSize) < 1 || *lead < time.Second {
		return nil, fmt.Errorf("a plant has 1 to %d nodes, a model at least a byte, and the lead is at least 1s", maxNodes)
	}
	operator, err := config.LoadOperator(s.operatorFile())
	if err != nil {
		return nil, err
	}
	s.replicas, s.start = operator.Replicas, time.Unix(*start, 0)
	for i, hosts := range strings.Split(*plants, ",") {
		s.plants = append(s.plants, newPlant(fleet.PlantID(fmt.Sprintf("p%02d", i+1)), strings.Split(hosts, "+"), *nodes))
	}
	s.rounds, err = timetable(*cases, *lead)
	if err == nil && slices.ContainsFunc(s.rounds, func(r round) bool { return r.kind == firewall }) {
		_, err = exec.LookPath("nft")
	}
	return s, err
}

func newPlant(id fleet.PlantID, hosts []string, nodes int) plant {
	p, nodeHosts := plant{id: id, hosts: hosts}, hosts[min(1, len(hosts)-1):]
	for line, size := range bench.LineSizes(nodes) {
		for n := range size {
			i := len(p.nodes)
			host := nodeHosts[i%len(nodeHosts)]
			p.nodes = append(p.nodes, node{
				id:   fleet.NodeID(fmt.Sprintf("%s/l%02d/n%d", id, line+1, n+1)),
				host: host, listen: address(host, firstNodePort+i), camera: address(host, firstCameraPort+i),
			})
		}
	}
	return p
}

func (p plant) agents() []string {
	return []string{address(p.hosts[0], firstAgentPort), address(p.hosts[0], firstAgentPort+1)}
}

func address(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

func (s *setup) operatorFile() string { return filepath.Join(s.cluster, "operator.yaml") }

func (s *setup) fleetText() string {
	var text strings.Builder
	text.WriteString("plants:\n")
	for _, p := range s.plants {
		fmt.Fprintf(&text, "  - id: %s\n    lines:\n", p.id)
		for line, size := range bench.LineSizes(len(p.nodes)) {
			fmt.Fprintf(&text, "      - {id: l%02d, nodes: %d}\n", line+1, size)
		}
	}
	return text.String()
}
