package metrics

import (
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// Site adds an agent's view of its plant, which is there while HQ is cut off too.
func (o Out) Site(s api.SiteStatus) {
	o.Gauge("kestrel_site_hq_connected", "1 if HQ has answered lately.", Flag(s.Connected))
	o.Gauge("kestrel_site_hq_silence_seconds", "The time since HQ answered, or since the agent started.", s.HQAge)
	o.Gauge("kestrel_site_epoch", "The epoch of the agent's plan.", float64(s.Epoch))
	o.Gauge("kestrel_site_download_bytes", "Bytes that have arrived of the download under way.", float64(s.Fetch.Have))
	o.Gauge("kestrel_site_local_decisions", "Decisions that the plant has taken without HQ.", float64(len(s.Locals)))
	o.Warnings(s.Warnings)
	o.LineAlarms(s.Alarms)
	states, serving := map[health.State]int{}, map[fleet.LineID]float64{}
	for _, n := range s.Nodes {
		states[n.State]++
		serving[n.ID.Line()] += Flag(n.State != health.Unknown && (n.Version != "" && n.Cause != health.NoVerdicts || len(n.Models) > 0))
	}
	for _, line := range s.Lines {
		switch {
		case line.State.Resting():
			delete(serving, line.ID)
		case line.State == api.LineStalled:
			serving[line.ID] = 0
		}
	}
	for _, state := range [...]health.State{health.Current, health.Pending, health.Refused, health.Unknown} {
		o.Gauge("kestrel_site_nodes", "The plant's nodes by state.", float64(states[state]), "state", string(state))
	}
	for line, n := range serving {
		o.Gauge("kestrel_site_line_nodes_serving", "The line's nodes that are known to give verdicts.", n, "line", string(line))
	}
}

// Warnings adds what site agents say of their records and labels, and nodes of their verdicts. An agent has its own, and HQ's leader has all.
func (o Out) Warnings(all []api.Warning) {
	for _, w := range all {
		if health.Impairment(w.Kind).Known() {
			o.Gauge("kestrel_line_impaired", "1 for each thing that is wrong with many of a line's verdicts.", 1,
				"plant", string(fleet.LineID(w.Scope).Plant()), "line", string(w.Scope), "kind", w.Kind)
			continue
		}
		o.Gauge("kestrel_agent_warning", "1 for each kind of trouble with a site agent's records or labels.", 1, "name", string(w.Scope), "kind", w.Kind)
	}
}

// LineAlarms adds the alarms of the lines' own watches. An agent has its plant's, and HQ's leader has all.
func (o Out) LineAlarms(all []api.LineAlarm) {
	for _, a := range all {
		o.Gauge("kestrel_line_alarm", "1 for each sign, seen by a line's own watch, that its inspection may be failing.", 1,
			"plant", string(fleet.LineID(a.Scope).Plant()), "line", string(a.Scope), "model", a.Model.String(), "sign", string(a.Sign))
	}
}
