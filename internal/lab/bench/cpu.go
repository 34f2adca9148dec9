package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"kestrel/internal/pki"
)

// CPU is processor time in ms. That of a stage is for each node, and beyond what its parts would have taken at rest.
type CPU struct {
	// Node is zero if nodes share processes.
	Node float64 `json:"node_ms,omitempty"`
	// Agents is that of both site agents together.
	Agents float64 `json:"agents_ms"`
}

func (c CPU) String() string {
	if c.Node == 0 {
		return fmt.Sprintf("%.3g ms on the agents", c.Agents)
	}
	return fmt.Sprintf("%.3g ms on the node and %.3g on the agents", c.Node, c.Agents)
}

// cpuMeter divides the processor time of a lab's nodes and agents into laps.
type cpuMeter struct {
	rig   *rig
	used  map[int]time.Duration
	parts int64
	// perPart is what a part takes at rest, with its share of all upkeep.
	perPart CPU
}

// lap returns what has been used since the last one.
func (m *cpuMeter) lap(ctx context.Context) (CPU, error) {
	status, err := m.rig.Status(ctx)
	if err != nil {
		return CPU{}, err
	}
	used, byRole := map[int]time.Duration{}, map[pki.Role]time.Duration{}
	for _, p := range status.Processes {
		if _, shared := used[p.PID]; p.PID != 0 && !shared {
			total, _ := cpuTime(p.PID) // one that has just been killed adds nothing
			used[p.PID] = max(total, m.used[p.PID])
			byRole[p.Role] += used[p.PID] - m.used[p.PID]
		}
	}
	total := m.rig.Meter.Total().Parts
	nodes, parts := float64(m.rig.Nodes), float64(total-m.parts)
	m.used, m.parts = used, total
	return CPU{
		Node:   (milliseconds(byRole[pki.Node]) - parts*m.perPart.Node) / nodes,
		Agents: (milliseconds(byRole[pki.Site]) - parts*m.perPart.Agents) / nodes,
	}, nil
}

// calibrate ends a lap in which the fleet was at rest.
func (m *cpuMeter) calibrate(ctx context.Context) error {
	before := m.parts
	rest, err := m.lap(ctx)
	if parts := float64(m.parts-before) / float64(m.rig.Nodes); parts > 0 {
		m.perPart = CPU{Node: rest.Node / parts, Agents: rest.Agents / parts}
	}
	return err
}

// cpuTime reads a process's CPU clock, which is exact where /proc counts in steps of 10 ms.
func cpuTime(pid int) (time.Duration, error) {
	const scheduled = 2 // the clock's id is made as in clock_getcpuclockid(3)
	var ts unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|scheduled), &ts)
	return time.Duration(ts.Nano()), err
}
