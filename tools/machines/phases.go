package main

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"kestrel/internal/plan"
)

// phase is a step that every agent or node takes in a round.
type phase string

const (
	agentHasModel phase = "agent has it"
	nodeHasModel  phase = "node has it"
	nodeLoaded    phase = "loaded"
	nodeServes    phase = "serves"
	nodeWentBack  phase = "went back"
)

var phases = []phase{agentHasModel, nodeHasModel, nodeLoaded, nodeServes, nodeWentBack}

// timeline says when one host's machines ended each phase, and what the host did meanwhile.
type timeline struct {
	Host  string
	Ended map[plan.Version]map[phase][]time.Duration
	Usage []usage
}

var loggedStep = regexp.MustCompile(`^time=(\S+) level=INFO msg=(downloaded|loaded|serving) version=(\S+)(?: was=(\S+))?`)

// readPhases reads the logs of a host's agents and nodes. zero is the host's wall clock at the setup's start.
func readPhases(work fs.FS, zero time.Time) (map[plan.Version]map[phase][]time.Duration, error) {
	logs, err := fs.Glob(work, "p*/*/*/log")
	if err != nil {
		return nil, err
	}
	ended := map[plan.Version]map[phase][]time.Duration{}
	for _, name := range logs {
		steps, err := readSteps(work, name)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		for s, at := range steps {
			if ended[s.version] == nil {
				ended[s.version] = map[phase][]time.Duration{}
			}
			ended[s.version][s.phase] = append(ended[s.version][s.phase], at.Sub(zero))
		}
	}
	return ended, nil
}

type step struct {
	version plan.Version
	phase   phase
}

// readSteps returns when one machine first took each step, and when it last left each version.
func readSteps(work fs.FS, name string) (map[step]time.Time, error) {
	log, err := work.Open(name)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	meaning := map[string]phase{"downloaded": nodeHasModel, "loaded": nodeLoaded, "serving": nodeServes}
	if agent, _ := path.Match("*/site/*/log", name); agent {
		meaning["downloaded"] = agentHasModel
	}
	steps, lines := map[step]time.Time{}, bufio.NewScanner(log)
	for lines.Scan() {
		found := loggedStep.FindStringSubmatch(lines.Text())
		if found == nil {
			continue
		}
		at, err := time.Parse(time.RFC3339, found[1])
		if err != nil {
			return nil, err
		}
		if s := (step{plan.Version(found[3]), meaning[found[2]]}); steps[s].IsZero() {
			steps[s] = at
		}
		if was := found[4]; was != "" {
			steps[step{plan.Version(was), nodeWentBack}] = at
		}
	}
	return steps, lines.Err()
}

// ending is one machine's end of a phase.
type ending struct {
	at   time.Duration
	host *timeline
}

// reportPhases prints, for each round and phase, when the machines had ended it and where the time went.
func reportPhases(w io.Writer, paths []string) error {
	all, err := readResults(paths)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "round\tcase\tphase\tmachines\thalf ms\t90% ms\tlast ms\tprograms %\tkernel %\tstolen %\tdisk %\tidle %\tqueue for a core %\tMbps in\tout\tthe last tenth, with their hosts' busy and stolen %")
	for _, c := range all.Commands {
		for _, p := range phases {
			from := c.Started
			if p == nodeWentBack {
				from = c.Began
			}
			if endings := all.endings(c.Version, p); len(endings) > 0 {
				fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", c.Round, c.Case, p, describe(endings, from))
			}
		}
	}
	return table.Flush()
}

func (r *results) endings(v plan.Version, p phase) (endings []ending) {
	for _, host := range r.Timelines {
		for _, at := range host.Ended[v][p] {
			endings = append(endings, ending{at, host})
		}
	}
	slices.SortFunc(endings, func(a, b ending) int { return cmp.Compare(a.at, b.at) })
	return endings
}

// describe gives a phase's cells. The hosts' figures run from the command until 90% of the machines had ended it.
func describe(endings []ending, from time.Duration) string {
	most := (9*len(endings) + 9) / 10
	half, ninety, last := endings[(len(endings)-1)/2].at, endings[most-1].at, endings[len(endings)-1].at
	var s spending
	for host := range countHosts(endings) {
		s.add(host.Usage, from, ninety)
	}
	return fmt.Sprintf("%d\t%d\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t%s", len(endings), ms(half-from), ms(ninety-from), ms(last-from),
		s.percent(s.programs), s.percent(s.kernel), s.percent(s.stolen), s.percent(s.disk), s.percent(s.idle), 100*s.queued/s.seconds,
		s.mbps(s.received), s.mbps(s.sent), describeTail(endings[most:], from, last))
}

// describeTail names the three hosts that had most of the last machines.
func describeTail(tail []ending, from, to time.Duration) string {
	counts := countHosts(tail)
	hosts := slices.SortedFunc(maps.Keys(counts), func(a, b *timeline) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a.Host, b.Host))
	})
	var cells []string
	for _, host := range hosts[:min(3, len(hosts))] {
		var s spending
		s.add(host.Usage, from, to)
		cells = append(cells, fmt.Sprintf("%d on %s (%.0f, %.0f)", counts[host], host.Host, s.percent(s.programs+s.kernel), s.percent(s.stolen)))
	}
	return strings.Join(cells, ", ")
}

func countHosts(endings []ending) map[*timeline]int {
	counts := map[*timeline]int{}
	for _, e := range endings {
		counts[e.host]++
	}
	return counts
}
