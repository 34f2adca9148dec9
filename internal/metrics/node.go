package metrics

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/internal/plan"
)

// Node holds a node's counters. None has a label that grows, so a node that runs for years has the same few series.
type Node struct {
	Passed, Rejected, Reinspect atomic.Uint64
	// Unavailable counts the parts answered with 503, and BadInput those that the model could not read.
	Unavailable, BadInput atomic.Uint64
	// StandIns counts the parts that the serving version failed on and another judged, and Stalls those that held it up.
	StandIns, Stalls atomic.Uint64
	// These count the parts for which a second opinion was due.
	SecondInTime, SecondLate, SecondFailed, SecondSkipped atomic.Uint64
	// References counts the reference images scored, and SentOn the parts that went to a line mate because one was in hand.
	References, SentOn atomic.Uint64
	// Sampling says that only a sample of the disagreements is marked for a second look.
	Sampling atomic.Bool
	// Loaded, LoadFailed and Damaged count the outcomes of loads.
	Loaded, LoadFailed, Damaged atomic.Uint64
	Crashes                     atomic.Uint64
	// LoadTime is that of the last load that worked, in nanoseconds.
	LoadTime atomic.Int64
	Latency  prometheus.Histogram
}

// NewNode returns counters at zero.
func NewNode() *Node {
	return &Node{Latency: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "kestrel_node_verdict_seconds", Help: "The time from a part's arrival to its verdict.",
		Buckets: []float64{.001, .005, .01, .02, .04, .06, .08, .16, .5, 2},
	})}
}

// Node adds the counters, and the node's duty: its epoch, the version that gives verdicts, and the second opinion's.
func (o Out) Node(n *Node, epoch plan.Epoch, serving, second []plan.Version) {
	by := func(name, help, label string, counts map[string]*atomic.Uint64) {
		for value, count := range counts {
			o.Counter(name, help, float64(count.Load()), label, value)
		}
	}
	by("kestrel_node_verdicts_total", "Verdicts given.", "verdict", map[string]*atomic.Uint64{"pass": &n.Passed, "reject": &n.Rejected})
	by("kestrel_node_errors_total", "Parts that got no verdict, by HTTP status.", "code", map[string]*atomic.Uint64{"400": &n.BadInput, "503": &n.Unavailable})
	by("kestrel_node_loads_total", "Loads of a model.", "outcome", map[string]*atomic.Uint64{"loaded": &n.Loaded, "failed": &n.LoadFailed, "damaged": &n.Damaged})
	by("kestrel_node_second_opinions_total", "Parts for which a second opinion was due.", "outcome", map[string]*atomic.Uint64{
		"in_time": &n.SecondInTime, "late": &n.SecondLate, "failed": &n.SecondFailed, "skipped": &n.SecondSkipped,
	})
	o.Counter("kestrel_node_stand_ins_total", "Parts that the serving version failed on, and the previous one judged.", float64(n.StandIns.Load()))
	o.Counter("kestrel_node_stalls_total", "Parts that held a model up for most of the deadline and twice its usual time.", float64(n.Stalls.Load()))
	o.Counter("kestrel_node_references_scored_total", "Reference images that a model scored.", float64(n.References.Load()))
	o.Counter("kestrel_node_reference_detours_total", "Parts sent to a line mate, because the serving model had a reference image in hand.", float64(n.SentOn.Load()))
	o.Gauge("kestrel_node_reinspect_sampling", "1 if disagreements are above the cap, so that only a sample is marked.", Flag(n.Sampling.Load()))
	o.Counter("kestrel_node_reinspect_total", "Verdicts that asked for a second look.", float64(n.Reinspect.Load()))
	o.Counter("kestrel_node_model_crashes_total", "Models that crashed or hung.", float64(n.Crashes.Load()))
	o.Gauge("kestrel_node_last_load_seconds", "How long the last load that worked took.", time.Duration(n.LoadTime.Load()).Seconds())
	n.Latency.Collect(o.samples)
	o.Gauge("kestrel_node_epoch", "The epoch that stamps the node's verdicts.", float64(epoch))
	o.Gauge("kestrel_node_serving", "1 if the node would give a verdict now.", Flag(len(serving) > 0))
	for duty, versions := range map[string][]plan.Version{"verdict": serving, "second_opinion": second} {
		for _, v := range versions {
			o.Gauge("kestrel_node_version_info", "The versions at work.", 1, "duty", duty, "version", string(v))
		}
	}
}
