package network

import (
	"fmt"
	"sync/atomic"
	"time"

	"kestrel/internal/fleet"
)

// path is one direction between two hosts.
type path struct {
	from, to Host
	queues   []*queue
	delay    time.Duration
	// meter, if set, counts the bytes that take the path.
	meter *atomic.Int64
}

// duplex is both directions of a link.
type duplex struct {
	toPlant, toHQ *queue
	delay         time.Duration
	// toHost counts what each of the plant's hosts has been sent.
	toHost map[string]*atomic.Int64
}

func newDuplex(link Link) duplex {
	return duplex{toPlant: newQueue(link), toHQ: newQueue(link), delay: link.RTT / 2, toHost: map[string]*atomic.Int64{}}
}

func (d duplex) counters() Counters {
	c := Counters{BytesToPlant: d.toPlant.bytes.Load(), BytesToHQ: d.toHQ.bytes.Load(), BytesToHost: map[string]int64{}}
	for name, meter := range d.toHost {
		c.BytesToHost[name] = meter.Load()
	}
	return c
}

// topology says who may reach whom, and over which wires.
type topology struct {
	byName, byAddr map[string]Host
	uplink         duplex
	links          map[fleet.PlantID]duplex
	ports          map[string]*queue
}

func newTopology(config Config) *topology {
	t := &topology{
		byName: map[string]Host{}, byAddr: map[string]Host{},
		uplink: newDuplex(config.Uplink), links: map[fleet.PlantID]duplex{}, ports: map[string]*queue{},
	}
	for plant, link := range config.Links {
		t.links[plant] = newDuplex(link)
	}
	for _, host := range config.Hosts {
		t.byName[host.Name], t.byAddr[host.Addr] = host, host
		if link, linked := t.links[host.Plant]; linked {
			link.toHost[host.Name] = new(atomic.Int64)
		}
		if config.Port.BitsPerSecond > 0 {
			t.ports[host.Name] = newQueue(config.Port)
		}
	}
	return t
}

// route returns both directions of a connection from the named host to the address.
func (t *topology) route(name, addr string) (out, back path, err error) {
	from, knownFrom := t.byName[name]
	to, knownTo := t.byAddr[addr]
	if !knownFrom || !knownTo {
		return out, back, fmt.Errorf("%q and %q are not both on this network", name, addr)
	}
	out, back = path{from: from, to: to}, path{from: to, to: from}
	link, linked := t.links[from.Plant]
	switch {
	case from.Plant == "" && to.Plant == "": // replicas are as close to each other as this machine allows
	case from.Plant == to.Plant && len(t.ports) > 0:
		out.queues, back.queues = []*queue{t.ports[from.Name]}, []*queue{t.ports[to.Name]}
	case to.Plant == "" && linked:
		out.queues, back.queues = []*queue{link.toHQ, t.uplink.toHQ}, []*queue{link.toPlant, t.uplink.toPlant}
		out.delay, back.delay = link.delay, link.delay
		back.meter = link.toHost[from.Name]
	default: // plants only dial out, and only to HQ
		return out, back, fmt.Errorf("no route from %s to %s", from.Name, to.Name)
	}
	return out, back, nil
}

// segmentSize returns how much to send at once: little enough that no sender holds a wire for long.
func (p path) segmentSize() int {
	size := maxSegment
	for _, q := range p.queues {
		size = min(size, q.bytesIn(time.Millisecond))
	}
	return max(size, minSegment)
}

// window returns how many segments one connection may have under way. It is enough to fill the path,
// and bounds what the network holds for a receiver that has stopped reading.
func (p path) window() int {
	span := p.delay
	for _, q := range p.queues {
		span += q.length
	}
	return 16 + 2*int(span/time.Millisecond)
}

// send puts n bytes on the path at now. It returns when they arrive, and when their sender may send again.
// The queues are passed side by side rather than in turn, so the slowest one sets both times.
func (p path) send(now time.Time, n int) (arrive, resume time.Time) {
	if p.meter != nil {
		p.meter.Add(int64(n))
	}
	arrive, resume = now, now
	for _, q := range p.queues {
		sent := q.add(now, n)
		arrive, resume = later(arrive, sent), later(resume, sent.Add(-q.length))
	}
	return arrive.Add(p.delay), resume
}
