package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/yamlfile"
)

// FirstVersion is the name under which a lab publishes its first model.
const FirstVersion plan.Version = "v1"

// Hosting says how a lab runs its nodes.
type Hosting string

// The ways. Faults reach only nodes that have processes of their own.
const (
	OwnProcesses    Hosting = ""
	SharedProcesses Hosting = "shared"
)

// Options say which lab to start.
type Options struct {
	// Binary is the path of kestrel, which plays every role.
	Binary string
	// Dir is the lab's folder. The files of an earlier lab that is down are replaced, and all others are left alone.
	Dir string
	// Fleet is the path of the fleet file, and Model that of the first model.
	Fleet, Model string
	// Models has the first models of further names. A name that it lacks begins with Model's files.
	Models map[fleet.ModelName]string
	Nodes  Hosting
	// Simulator, if set, runs the whole lab in this process.
	Simulator Simulator
	// Detach lets the lab outlive this process once Up has succeeded. Otherwise it dies with it, however that ends.
	Detach bool
	// Logf, if set, hears of progress.
	Logf func(format string, args ...any)
}

// Up starts a lab, and returns once every node judges with the first model and HQ knows it. The caller must call Down.
// If Up fails, nothing is left running.
func Up(ctx context.Context, options Options) (*Lab, error) {
	if options.Logf == nil {
		options.Logf = func(string, ...any) {}
	}
	text, err := yamlfile.Read(options.Fleet)
	if err != nil {
		return nil, BadInput("%w", err)
	}
	roster, err := fleet.Parse(options.Fleet, text)
	if err := errors.Join(err, runtime.Check(options.Model)); err != nil {
		return nil, BadInput("%w", err)
	}
	request := api.FleetRequest{File: api.File{Name: options.Fleet, Text: string(text)}, ShortenRetention: true}
	ports := newPorts()
	defer ports.close()
	l, err := create(options, roster, ports)
	if err != nil {
		return nil, err
	}
	if err = l.startKeeper(ctx, ports); err == nil {
		err = l.bringUp(ctx, options, request)
	}
	if err == nil && options.Detach {
		_, err = l.leash.Write([]byte{1})
	}
	if err != nil {
		return nil, errors.Join(err, l.Down())
	}
	return l, nil
}

// create lays the lab out and writes its files.
func create(options Options, roster *fleet.File, ports *ports) (*Lab, error) {
	dir, err1 := filepath.Abs(options.Dir)
	binary, err2 := filepath.Abs(options.Binary)
	layout, err3 := newLayout(binary, roster, options.Nodes, ports)
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	l := &Lab{dir: dir, layout: layout, simulator: options.Simulator, firsts: map[fleet.ModelName]string{}, unused: ports.free}
	for name := range roster.ByName() {
		l.firsts[name] = cmp.Or(options.Models[name], options.Model)
	}
	if err := l.clearFolder(); err != nil {
		return nil, err
	}
	// `go run` removes its binary on exit, and a detached lab needs one for as long as it lives.
	if options.Detach && strings.Contains(binary, "/go-build") {
		l.layout.Binary = filepath.Join(l.ownDir(), "kestrel")
	}
	// The layout comes first, since it marks the other files as the lab's to replace.
	if err := l.saveLayout(); err != nil {
		return nil, err
	}
	if err := os.Mkdir(l.ownDir(), 0o700); err != nil {
		return nil, err
	}
	if l.layout.Binary != binary {
		if err := copyExecutable(l.layout.Binary, binary); err != nil {
			return nil, err
		}
	}
	return l, l.found()
}

func copyExecutable(to, from string) error {
	content, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, content, 0o755)
}

func (l *Lab) bringUp(ctx context.Context, options Options, request api.FleetRequest) error {
	agents, nodes := l.layout.withRole(pki.Site), l.layout.withRole(pki.Node)
	options.Logf("starting %d HQ replicas", len(l.layout.Replicas))
	if err := l.startHQ(ctx); err != nil {
		return err
	}
	options.Logf("publishing %s and applying the fleet", FirstVersion)
	if err := l.prime(ctx, request); err != nil {
		return errors.Join(err, l.checkAlive(ctx, names(l.layout.Replicas)))
	}
	options.Logf("starting %d site agents and %d nodes", len(agents), len(nodes))
	if options.Nodes == SharedProcesses {
		nodes = nil
	}
	limit, others := stepLimit+2*l.layout.deliveryTime(folderSize(options.Model)), names(slices.Concat(l.layout.Replicas, agents))
	if err := l.start(ctx, slices.Concat(agents, nodes)); err != nil {
		return err
	}
	if err := l.startSharedNodes(ctx, limit); err != nil {
		return err
	}
	for _, m := range nodes {
		if err := l.awaitProcess(ctx, m.Name.ID, others, limit, func(ctx context.Context) error { return l.judges(ctx, m) }); err != nil {
			return err
		}
	}
	return l.AwaitWhole(ctx)
}

func (l *Lab) startHQ(ctx context.Context) error {
	networks := l.layout.networks()
	own := slices.Collect(maps.Keys(networks))
	addrs := make([]string, len(own))
	for i, name := range own {
		addrs[i] = networks[name].Addr
	}
	if err := l.launch(ctx, own, addrs); err != nil {
		return err
	}
	if err := l.start(ctx, l.layout.Replicas); err != nil {
		return err
	}
	replicas := names(l.layout.Replicas)
	return l.awaitProcess(ctx, replicas[0], replicas, stepLimit, l.replicasWhole)
}

// prime gives an empty HQ its first models, its fleet and the plants' tokens, as an operator would.
func (l *Lab) prime(ctx context.Context, request api.FleetRequest) error {
	if dir, listed := l.firsts[""]; listed {
		request.Initial = FirstVersion
		if _, err := l.Run(ctx, "model", "publish", "--version", string(FirstVersion), "--", dir); err != nil {
			return err
		}
	}
	client, err := l.HQ()
	if err != nil {
		return err
	}
	if request.Initials, err = l.publishFirsts(ctx); err != nil {
		return err
	}
	if _, err := client.ApplyFleet(ctx, request); err != nil {
		return fmt.Errorf("apply the fleet: %w", err)
	}
	for i := range l.layout.Plants {
		p := &l.layout.Plants[i]
		labels, _, err1 := client.CreateToken(ctx, fmt.Sprintf("lab-labels-%d", i+1), plan.Labels, p.ID, api.Options{})
		operator, _, err2 := client.CreateToken(ctx, fmt.Sprintf("lab-operator-%d", i+1), plan.PlantOperator, p.ID, api.Options{})
		err3 := l.invite(ctx, client, fmt.Sprintf("lab-agents-%d", i+1), p.Agents)
		err4 := l.invite(ctx, client, fmt.Sprintf("lab-nodes-%d", i+1), p.Nodes)
		if err := errors.Join(err1, err2, err3, err4); err != nil {
			return fmt.Errorf("create the tokens of %s: %w", p.ID, err)
		}
		p.LabelToken = labels
		if err := writeYAML(l.PlantConfig(p.ID), config.Operator{Agents: addrs(p.Agents), CA: l.CA(), Token: operator}); err != nil {
			return err
		}
	}
	return l.saveLayout()
}

// deliveryTime is a generous bound on the time that a model of this size spends on the wires.
func (y *layout) deliveryTime(size int64) time.Duration {
	var seconds float64
	for _, p := range y.Plants {
		seconds = max(seconds, y.Uplink.Seconds(size)*float64(len(y.Plants))+p.Link.Seconds(size)+y.Port.Seconds(size)*float64(len(p.Nodes)))
	}
	return time.Duration(min(seconds, 1e6) * float64(time.Second))
}

// folderSize serves only to scale a time limit, so it skips what it cannot read.
func folderSize(dir string) (size int64) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(filepath.Join(dir, path)); err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}
