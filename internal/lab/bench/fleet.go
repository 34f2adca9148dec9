package bench

import (
	"errors"
	"fmt"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/traffic"
)

// shape is what a benchmark asks of the fleet besides its size.
type shape struct {
	// oneSlot gives one slot to every node that has a line mate. A lone one could never swap.
	oneSlot bool
	// extraLine adds a line of one node to each plant, which can run a second rollout.
	extraLine bool
	// first, if set, is the number of nodes in the first plant. The other plants share the rest.
	first int
	// names is how many further model names the lines of the other plants list between them.
	names int
}

func extraLineOf(plant fleet.PlantID) string { return string(plant) + "/spare" }

// LineSizes divides a plant's nodes into uneven lines of 1 to 8, five to a line on average.
func LineSizes(nodes int) []int {
	pattern := [...]int{3, 1, 8, 5, 2, 6, 7, 4, 8, 6}
	var sizes []int
	for ; nodes > 0; nodes -= sizes[len(sizes)-1] {
		sizes = append(sizes, min(nodes, pattern[len(sizes)%len(pattern)]))
	}
	return sizes
}

// fleetFile returns the text of the benchmark's fleet file, and what it says.
func (s Setup) fleetFile(shape shape) (string, *fleet.File, error) {
	if err := s.check(); err != nil {
		return "", nil, lab.BadInput("%w", err)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "lab:\n  link: {rate: %q, rtt: %q, queue: %q}\n", s.Link, s.RTT, s.Queue)
	writeRate := func(key, rate string) {
		if rate != "" {
			fmt.Fprintf(&text, "%s: %q\n", key, rate)
		}
	}
	writeRate("  lan", s.LAN)
	writeRate("  hq_uplink", s.Uplink)
	writeRate("settings:\n  uplink_cap", s.UplinkCap)
	text.WriteString("plants:\n")
	for p := range s.Plants {
		fmt.Fprintf(&text, "  - id: p%02d\n", p+1)
		writeRate("    link_cap", s.LinkCap)
		writeRate("    lan_cap", s.LANCap)
		text.WriteString("    lines:\n")
		sizes := LineSizes(s.nodesIn(p, shape))
		for l, size := range sizes {
			models := ""
			if p > 0 && shape.names > 0 {
				listed := listing(p*len(sizes)+l, s.Plants*len(sizes), shape.names)
				models = fmt.Sprintf(", slots: %d, models: [%s]", 2*mostInUse, strings.Join(fleet.Spell(listed), ","))
			}
			fmt.Fprintf(&text, "      - {id: l%02d, nodes: %s%s}\n", l+1, shape.nodes(size), models)
		}
		if shape.extraLine {
			text.WriteString("      - {id: spare, nodes: 1}\n")
		}
	}
	file, err := fleet.Parse("the fleet that these flags describe", []byte(text.String()))
	if err != nil {
		return "", nil, lab.BadInput("%w", err)
	}
	return text.String(), file, nil
}

// nodesIn returns the size of a plant, counting plants from 0.
func (s Setup) nodesIn(plant int, shape shape) int {
	switch {
	case shape.first == 0:
		return (s.Nodes + s.Plants - 1 - plant) / s.Plants
	case plant == 0:
		return shape.first
	}
	return (s.Nodes - shape.first + s.Plants - 1 - plant) / (s.Plants - 1)
}

func (s shape) nodes(size int) string {
	if !s.oneSlot || size == 1 {
		return fmt.Sprint(size)
	}
	nodes := make([]string, size)
	for n := range nodes {
		nodes[n] = fmt.Sprintf("{id: n%d, slots: 1}", n+1)
	}
	return "[" + strings.Join(nodes, ", ") + "]"
}

func (s Setup) check() error {
	switch {
	case s.Plants < 1 || s.Nodes < s.Plants || s.Nodes > fleet.MaxNodes:
		return fmt.Errorf("the fleet needs at least one plant, a node for each, and at most %d nodes", fleet.MaxNodes)
	case !(s.Quiet >= 0 && s.Quiet < 1):
		return errors.New("the share of lines with traffic must be above 0, and at most 1")
	case s.Size < 1:
		return errors.New("the model needs a size")
	}
	return s.shapeTraffic(traffic.Defaults()).Check()
}
