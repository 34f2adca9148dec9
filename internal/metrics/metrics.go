// Package metrics gives each role's state to Prometheus. All but a node's counters are worked out at the scrape from
// the views that people read, so the two cannot disagree, and a machine that nobody scrapes does no work for it.
//
// No label names a part, and at HQ none names a line or a node.
package metrics

import (
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kestrel/internal/pki"
	"kestrel/internal/platform/logs"
)

// Path is where each role's TLS port serves its metrics.
const Path = "/metrics"

// The bounds on scrapes, which matter when a disk hangs.
const (
	maxScrapes    = 4
	scrapeTimeout = 8 * time.Second
)

// Handler serves what report gives, and what every machine has. data is its data folder. The caller checks the token.
func Handler(id *pki.Identity, data string, report func(Out)) http.Handler {
	handler := sync.OnceValue(func() http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
			Collector(func(o Out) { o.machine(id, data) }), Collector(report))
		// A compressor takes a megabyte, and scrapes stay within a site.
		return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: maxScrapes, Timeout: scrapeTimeout})
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler().ServeHTTP(w, r) })
}

// Collector makes a prometheus.Collector of a function.
type Collector func(Out)

// Describe describes nothing, since which series exist depends on the state.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c Collector) Collect(samples chan<- prometheus.Metric) {
	c(Out{samples, map[string]*prometheus.Desc{}})
}

// Out takes the samples of one scrape.
type Out struct {
	samples chan<- prometheus.Metric
	descs   map[string]*prometheus.Desc
}

// Gauge adds a sample. labels holds names and values in turn.
func (o Out) Gauge(name, help string, value float64, labels ...string) {
	o.sample(prometheus.GaugeValue, name, help, value, labels)
}

// Counter adds a sample that only grows.
func (o Out) Counter(name, help string, value float64, labels ...string) {
	o.sample(prometheus.CounterValue, name, help, value, labels)
}

func (o Out) sample(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	var names, values []string
	for i := 0; i < len(labels); i += 2 {
		names, values = append(names, labels[i]), append(values, labels[i+1])
	}
	if o.descs[name] == nil {
		o.descs[name] = prometheus.NewDesc(name, help, names, nil)
	}
	m, err := prometheus.NewConstMetric(o.descs[name], kind, value, values...)
	if err != nil {
		m = prometheus.NewInvalidMetric(o.descs[name], err)
	}
	o.samples <- m
}

func (o Out) machine(id *pki.Identity, data string) {
	o.Gauge("kestrel_machine_info", "The machine's name and role.", 1, "machine", id.Name.ID, "role", string(id.Name.Role))
	o.Gauge("kestrel_clock_seconds", "The machine's wall clock, in Unix time.", float64(time.Now().UnixMilli())/1000)
	o.Gauge("kestrel_certificate_expiry_timestamp_seconds", "When the machine's own certificate expires.", float64(id.Expires().Unix()))
	o.Counter("kestrel_log_lines_dropped_total", "Log lines that stderr did not take.", float64(logs.Dropped()))
	var disk syscall.Statfs_t
	_ = syscall.Statfs(data, &disk) // a disk that cannot say has no room
	o.Gauge("kestrel_disk_free_bytes", "Room on the data folder's disk.", float64(disk.Bavail)*float64(disk.Bsize))
}

// Saving adds whether an agent or node has failed to write its plan to disk.
func (o Out) Saving(failing bool) {
	o.Gauge("kestrel_disk_write_failing", "1 while the machine cannot save its plan.", Flag(failing))
}

// Flag is 1 if set, and otherwise 0.
func Flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}
