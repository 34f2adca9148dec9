package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

// The cases.
const (
	plain = "plain"
	// wait gives the command --wait.
	wait = "wait"
	// kill and freeze strike HQ's leader and one agent of each plant.
	kill   = "kill"
	freeze = "freeze"
	// headless kills only the leader.
	headless = "leader"
	// gated is headless after a rollout through the default waves and gate, which must have reached its last wave.
	gated = "gated"
	// drop gives no command. From the round's rollback on, a promoted version misses half of the defects on every line.
	drop = "drop"
	// minority kills the leader, and as many others as it takes to leave no majority.
	minority = "minority"
	// firewall drops the packets of every connection between kestrel's machines that is open. It needs nft, and root.
	firewall = "firewall"
	// unloaded rolls back a promoted version while a shadow candidate has the second slot.
	unloaded = "unloaded"
)

// caseTimes has how long each case is watched after the command, and how long the fleet then has to recover.
var caseTimes = map[string]struct{ watch, recover time.Duration }{
	plain:    {watch: 2 * time.Second},
	wait:     {watch: 2 * time.Second},
	kill:     {watch: 2 * time.Second, recover: 2 * time.Second},
	freeze:   {watch: 2 * time.Second, recover: 2 * time.Second},
	headless: {watch: 2 * time.Second, recover: 2 * time.Second},
	gated:    {watch: 10 * time.Second, recover: 5 * time.Second},
	drop:     {watch: time.Minute, recover: 5 * time.Second},
	minority: {watch: 4 * time.Second, recover: 5 * time.Second},
	firewall: {watch: 8 * time.Second, recover: 4 * time.Second},
	unloaded: {watch: 5 * time.Second},
}

func caseNames() []string { return slices.Sorted(maps.Keys(caseTimes)) }

const (
	goodVersion   plan.Version = "v1"
	shadowVersion plan.Version = "shadow"
	// strikeLead lets a signal take effect before the command starts.
	strikeLead = 3 * time.Millisecond
)

// round is one rollout and its rollback. Its times count from the setup's start.
type round struct {
	number                      int
	kind                        string
	version                     plan.Version
	rollout, rollback, watchEnd time.Duration
}

// timetable reads a list such as plain:10,gated:1:33m, where a third field replaces the usual lead.
func timetable(cases string, usual time.Duration) (rounds []round, _ error) {
	var next time.Duration
	for item := range strings.SplitSeq(cases, ",") {
		kind, number, _ := strings.Cut(item, ":")
		number, own, _ := strings.Cut(number, ":")
		lead, _ := time.ParseDuration(cmp.Or(own, usual.String())) // zero is refused
		times, known := caseTimes[kind]
		count, err := strconv.Atoi(number)
		if !known || err != nil || count < 1 || count > 1000 || lead < time.Second {
			return nil, fmt.Errorf("%.80q is not a case, a count and perhaps a lead of at least 1s, such as plain:10 or gated:1:33m; the cases are %s", item, strings.Join(caseNames(), ", "))
		}
		for range count {
			r := round{number: len(rounds) + 1, kind: kind, rollout: next, rollback: next + lead, watchEnd: next + lead + times.watch}
			r.version = plan.Version(fmt.Sprintf("bad%d", r.number))
			rounds, next = append(rounds, r), r.watchEnd+times.recover
		}
	}
	return rounds, nil
}

// roundAt returns the index of the round that is under way at the moment, or that the fleet is recovering from.
func (s *setup) roundAt(moment time.Duration) int {
	return max(0, sort.Search(len(s.rounds), func(i int) bool { return s.rounds[i].rollout > moment })-1)
}

// model gives each version a seed of its own, so that a verdict under the wrong stamp shows. The later ones are a
// little better than the first, so that no gate cuts a round short.
func model(v plan.Version) runtime.Sim {
	if v == goodVersion {
		return runtime.Sim{Seed: string(v), Recall: 0.97, FalseRejectRate: 0.005}
	}
	return runtime.Sim{Seed: string(v), Recall: 0.99, FalseRejectRate: 0.004}
}
