package fleet

import (
	"slices"
	"time"

	"kestrel/internal/platform/yamlfile"
)

// Lab is the part of a fleet file that only the lab uses, with every default filled in. A rate of zero is no limit.
type Lab struct {
	HQReplicas int
	SiteAgents int
	// HQUplink is what HQ may send to all plants together.
	HQUplink BitRate
	// LAN is what each process may send within its plant.
	LAN BitRate
	// Links has an entry for every plant.
	Links map[PlantID]Link
}

// Link describes a plant's simulated line to HQ.
type Link struct {
	Rate BitRate
	RTT  time.Duration
	// Queue is how long bytes may wait to be sent.
	Queue time.Duration
}

func readLab(v yamlfile.Value, plants []Plant) Lab {
	f := v.Fields("hq_replicas", "site_agents", "hq_uplink", "lan", "link", "links")
	lab := Lab{
		HQReplicas: f["hq_replicas"].Int(3, 3, 5),
		SiteAgents: f["site_agents"].Int(2, 1, 2),
		HQUplink:   BitRate(f["hq_uplink"].BitRate(0)),
		LAN:        BitRate(f["lan"].BitRate(0)),
		Links:      map[PlantID]Link{},
	}
	if lab.HQReplicas%2 == 0 {
		f["hq_replicas"].Failf("hq_replicas must be 3 or 5")
	}
	common := readLink(f["link"], Link{Rate: 100e6, RTT: 30 * time.Millisecond, Queue: 100 * time.Millisecond})
	for _, p := range plants {
		lab.Links[p.ID] = common
	}
	for _, e := range f["links"].Entries() {
		if !slices.ContainsFunc(plants, func(p Plant) bool { return string(p.ID) == e.Key }) {
			e.Value.Failf("the fleet has no plant %.80q", e.Key)
			break
		}
		lab.Links[PlantID(e.Key)] = readLink(e.Value, common)
	}
	return lab
}

func readLink(v yamlfile.Value, absent Link) Link {
	f := v.Fields("rate", "rtt", "queue")
	return Link{
		Rate:  BitRate(f["rate"].BitRate(int64(absent.Rate))),
		RTT:   f["rtt"].Duration(absent.RTT, 0, time.Minute),
		Queue: f["queue"].Duration(absent.Queue, time.Millisecond, time.Minute),
	}
}
