package mqtt

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
	"kestrel/internal/site/mqtt/mqtttest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// await returns once one of the items fits.
func await[T any](t *testing.T, items func() []T, fits func(T) bool) {
	t.Helper()
	for began := time.Now(); !slices.ContainsFunc(items(), fits); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatalf("none fits of %+v", items())
		}
	}
}

// agent stands in for the site agent around a Publisher.
type agent struct {
	t       *testing.T
	options Options
	running *Publisher
	stop    func()

	mu        sync.Mutex
	status    Status
	blocks    [][]byte
	published seglog.Position
	prepared  []string
	loaded    bool
}

func newAgent(t *testing.T, b *mqtttest.Broker, number int) *agent {
	a := &agent{t: t, status: serving()}
	a.options = Options{
		MQTT: config.MQTT{Broker: "mqtt://" + b.Address(), Prefix: "kestrel"}, Dir: t.TempDir(), Self: pki.AgentName("p01", number),
		Records: a, Announcements: newLists(), Prepare: a.prepare, Lines: func() (lines []Status) {
			a.with(func() { lines = []Status{a.status} })
			return lines
		},
	}
	return a
}

func (a *agent) with(do func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	do()
}

func (a *agent) start() {
	p, err := Open(a.options)
	must(a.t, err)
	ctx, cancel := context.WithCancel(a.t.Context())
	var run sync.WaitGroup
	run.Go(func() { p.Run(ctx) })
	a.running, a.stop = p, func() { cancel(); run.Wait() }
	a.t.Cleanup(a.stop)
}

func (a *agent) warns(text string) {
	a.t.Helper()
	await(a.t, a.running.Warnings, func(w api.Warning) bool { return strings.Contains(w.Reason, text) })
}

func (a *agent) prepare(_ context.Context, p api.Prepare) (result api.Preparation, err error) {
	if p.Line != testLine {
		return result, rpc.Errorf(http.StatusBadRequest, "no such line")
	}
	a.with(func() {
		a.prepared, result.Ready = append(a.prepared, string(p.Models[0])), a.loaded
		// The nodes have one slot for these two.
		if p.Models[0] == "mistake" && slices.Contains(a.prepared, "bore") {
			result = api.Preparation{Nodes: []api.PreparedNode{{State: api.PrepareRefused}}}
		}
	})
	return result, nil
}

func (a *agent) record(seq uint64, sealed time.Time) {
	data := part.EncodeBlock(part.Header{Node: "p01/l01/n1", Boot: 1, Seq: seq, Sealed: sealed}, []part.Record{{ID: fmt.Sprint(seq), Time: sealed, Version: "v1"}})
	a.with(func() { a.blocks = append(a.blocks, data) })
}

func (a *agent) RecordsEnd() seglog.Position {
	_, end, _ := a.OwedAfter(context.Background(), seglog.Position{})
	return end
}

func (a *agent) OwedAfter(_ context.Context, at seglog.Position) (blocks [][]byte, next seglog.Position, _ error) {
	a.with(func() { blocks, next.Offset = a.blocks[at.Offset:], int64(len(a.blocks)) })
	return blocks, next, nil
}

func (a *agent) SetPublished(at seglog.Position) { a.with(func() { a.published = at }) }

func TestAnAlarmOutlivesAFrozenBrokerItsEmptyRestartAndTheAgents(t *testing.T) {
	t.Parallel()
	b := mqtttest.New(t)
	b.Start()
	a := newAgent(t, b, 1)
	a.start()
	await(t, mqtttest.Subscribe[Status](b, "kestrel/p01/lines/l01/status"), func(s Status) bool { return s.State == api.LineServing })
	must(t, b.Process.Process.Signal(syscall.SIGSTOP))
	saved := func() (entries []loggedAlarm) {
		must(t, a.running.load(alarmsFile, &entries))
		return entries
	}
	for _, now := range []Status{serving("frames_black"), serving()} {
		a.with(func() { a.status = now })
		await(t, saved, func(e loggedAlarm) bool { return e.Active == (len(now.Alarms) > 0) })
	}
	a.stop()
	b.Kill()
	a.start()
	a.warns("connection refused")
	b.Start()
	await(t, mqtttest.Subscribe[Alarm](b, "kestrel/p01/lines/l01/alarms/+"), func(a Alarm) bool { return a.Kind == "frames_black" && !a.Active })
	presences := mqtttest.Subscribe[presence](b, "kestrel/p01/agents/1")
	await(t, presences, func(p presence) bool { return p.Online })
	if warnings := a.running.Warnings(); len(warnings) > 0 {
		t.Errorf("it still warns: %v", warnings)
	}
	a.stop()
	await(t, presences, func(p presence) bool { return !p.Online })
}

func TestOnlyALiveCommandPreparesALineAndEachGetsAnAnswer(t *testing.T) {
	t.Parallel()
	const topic = "kestrel/p01/lines/l01/prepare"
	b := mqtttest.New(t)
	b.Start()
	b.Publish(topic, `{"models": ["last-week"]}`, "--retain")
	a := newAgent(t, b, 1)
	a.start()
	answers := mqtttest.Subscribe[Readiness](b, "kestrel/p01/lines/+/preparation")
	await(t, mqtttest.Subscribe[presence](b, "kestrel/p01/agents/1"), func(p presence) bool { return p.Online })
	answered := func(id string, state api.PrepareState) {
		t.Helper()
		await(t, answers, func(r Readiness) bool { return r.ID == id && r.State == state })
	}
	b.Publish(topic, `{"id": "0", "models": ["mistake"]}`)
	answered("0", api.PrepareLoading)
	b.Publish(topic, `{"id": "1", "models": ["bore"]}`)
	answered("0", api.PrepareRefused)
	answered("1", api.PrepareLoading)
	for range 3 {
		b.Publish(topic, `{"id": "2", "models": ["top"]}`, "--retain")
	}
	answered("2", api.PrepareLoading)
	a.with(func() { a.loaded = true })
	answered("1", api.PrepareReady)
	answered("2", api.PrepareReady)
	b.Publish(topic, `{"id": "3", "models": [""]}`)
	answered("3", api.PrepareRefused)
	b.Publish("kestrel/p01/lines/l99/prepare", `{"id": "4", "models": ["top"]}`)
	answered("4", api.PrepareRefused)
	a.stop()
	if slices.Contains(a.prepared, "last-week") || slices.ContainsFunc(answers(), func(r Readiness) bool { return r.ID == "1" && r.State == api.PrepareRefused }) {
		t.Errorf("it prepared %q, and answered %+v", a.prepared, answers())
	}
}

func TestAnAgentSendsTheVerdictsThatTheOtherHasNotWhateverTheNodesClock(t *testing.T) {
	t.Parallel()
	const topic = "kestrel/p01/lines/l01/verdicts"
	b := mqtttest.New(t)
	b.Start()
	b.Publish(topic, `{"id": "subscribed"}`, "--retain")
	messages := mqtttest.Subscribe[Verdicts](b, topic)
	await(t, messages, func(Verdicts) bool { return true })
	progress := mqtttest.Subscribe[spans](b, "kestrel/p01/agents/+/progress")
	sent := func(seq uint64) {
		t.Helper()
		await(t, progress, func(s spans) bool { return s.has(part.Header{Node: "p01/l01/n1", Boot: 1, Seq: seq}) })
	}
	first, second := newAgent(t, b, 1), newAgent(t, b, 2)
	first.options.Verdicts, second.options.Verdicts = true, true
	_, err := Open(second.options)
	must(t, err)
	first.start()
	lastYear, later := time.Now().AddDate(-1, 0, 0), time.Now().Add(time.Second)
	first.record(0, lastYear)
	for _, a := range []*agent{first, second} {
		a.record(1, later)
		a.record(1, later)
	}
	sent(1)
	first.stop()
	for _, a := range []*agent{first, second} {
		a.record(2, later)
	}
	second.start()
	sent(2)
	second.record(3, lastYear) // the node's clock has been set
	sent(3)
	first.record(4, later)
	first.start()
	await(t, func() (at []seglog.Position) {
		first.with(func() { at = append(at, first.published) })
		return at
	}, func(at seglog.Position) bool { return at == first.RecordsEnd() })
	await(t, messages, func(v Verdicts) bool { return strings.HasSuffix(v.ID, "/4") })
	var parts []string
	for _, m := range messages()[1:] {
		parts = append(parts, m.Verdicts[0].Part)
	}
	if !slices.Equal(parts, []string{"0", "1", "2", "3", "4"}) {
		t.Errorf("the parts are %q", parts)
	}
}

// selfSigned returns a certificate for both ends of a connection to the host, with its key.
func selfSigned(t *testing.T, host string) string {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "test"}, IPAddresses: []net.IP{net.ParseIP(host)}, IsCA: true, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})) + string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}))
}

func TestEachRefusalOfAGuardedBrokerIsAWarningUntilItIsMended(t *testing.T) {
	t.Parallel()
	b, dir := mqtttest.New(t), t.TempDir()
	file := func(name, text string) string {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	identity := selfSigned(t, b.Host)
	keys, passwords := file("keys", identity), file("passwords", "agent:s3 cret\n")
	must(t, exec.Command("mosquitto_passwd", "-U", passwords).Run())
	rights := "user agent\ntopic readwrite Werk Süd/kestrel/p01/#\n"
	b.Start("allow_anonymous false", "password_file "+passwords, "acl_file "+file("acl", rights+"topic deny Werk Süd/kestrel/p01/lines/+/alarms/#\n"),
		"cafile "+keys, "certfile "+keys, "keyfile "+keys, "require_certificate true")
	b.Flags = []string{"-u", "agent", "-P", "s3 cret", "--cafile", keys, "--cert", keys, "--key", keys}

	a := newAgent(t, b, 1)
	a.status = serving("stalled")
	a.options.MQTT = config.MQTT{
		Broker: "mqtts://" + b.Address(), Prefix: "Werk Süd/kestrel", Username: "agent", PasswordFile: file("password", "old"),
		CA: file("ca", selfSigned(t, b.Host)), Certificate: keys, Key: keys,
	}
	a.start()
	a.warns("unknown authority")
	file("ca", identity)
	a.warns("it refuses the login")
	file("password", "\ufeffs3 cret\r\n")
	a.warns("cannot publish alarms")
	await(t, mqtttest.Subscribe[Status](b, "Werk Süd/kestrel/p01/lines/l01/status"), func(s Status) bool { return len(s.Alarms) == 1 })
	file("acl", rights)
	must(t, b.Process.Process.Signal(syscall.SIGHUP))
	await(t, mqtttest.Subscribe[Alarm](b, "Werk Süd/kestrel/p01/lines/l01/alarms/+"), func(a Alarm) bool { return a.Kind == "stalled" })
}

func TestVerdictsAndProgressAreSplitToFitTheBrokersLimit(t *testing.T) {
	t.Parallel()
	// Mosquitto states the first limit at each login. It tells of the second only by refusing a message.
	for _, limit := range []string{"max_packet_size 2000", "message_size_limit 2000"} {
		t.Run(limit, func(t *testing.T) {
			t.Parallel()
			const topic, tray, nodes = "kestrel/p01/lines/l01/verdicts", 200, 60
			b := mqtttest.New(t)
			b.Start(limit)
			b.Publish(topic, `{"id": "subscribed"}`, "--retain")
			messages := mqtttest.Subscribe[Verdicts](b, topic)
			await(t, messages, func(Verdicts) bool { return true })
			a := newAgent(t, b, 1)
			a.options.Verdicts = true
			a.start()
			var headers []part.Header
			var blocks [][]byte
			for n := range nodes {
				records := make([]part.Record, 1)
				if n == 0 {
					records = make([]part.Record, tray)
				}
				for i := range records {
					records[i] = part.Record{ID: fmt.Sprint(n, "-", i), Time: time.Now(), Version: "v1"}
				}
				headers = append(headers, part.Header{Node: fleet.NodeID(fmt.Sprint("p01/l01/n", n)), Boot: 1, Sealed: time.Now()})
				blocks = append(blocks, part.EncodeBlock(headers[n], records))
			}
			a.with(func() { a.blocks = blocks })
			await(t, func() []int {
				ids, parts := map[string]bool{}, map[string]bool{}
				for _, m := range messages() {
					for i := 0; !ids[m.ID] && i < len(m.Verdicts); i++ {
						parts[m.Verdicts[i].Part] = true
					}
					ids[m.ID] = true
				}
				return []int{len(parts)}
			}, func(parts int) bool { return parts == tray+nodes-1 })
			progress := mqtttest.Subscribe[spans](b, "kestrel/p01/agents/1/progress/#")
			for _, h := range headers {
				await(t, progress, func(s spans) bool { return s.has(h) })
			}
		})
	}
}
