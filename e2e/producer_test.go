package e2e

import (
	"context"
	"fmt"
	"sync"
	"time"

	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/wire"
	"kestrel/oip"
	"kestrel/station"
)

// producer is a camera that sends twenty parts a second under one model name.
type producer struct {
	stop func()

	mu       sync.Mutex
	last     oip.Verdict
	refused  int
	verdicts []oip.Verdict
}

// produce starts a camera that knows the line's first so many nodes.
func (r *rig) produce(line string, nodes int, name string) *producer {
	var urls []string
	for i := range nodes {
		urls = append(urls, r.process(fmt.Sprint(line, "/n", i+1)).URL)
	}
	client, err := station.New(urls, station.Options{Line: line, Model: name, Dial: wire.Dial})
	must(r.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	p := &producer{stop: sync.OnceFunc(func() {
		cancel()
		running.Wait()
		client.Close()
	})}
	r.t.Cleanup(p.stop)
	running.Go(func() {
		for clock.Sleep(ctx, 50*time.Millisecond) {
			p.note(client.Judge(context.WithoutCancel(ctx), fmt.Sprint(name, "-", clock.Now().Microseconds()), oip.Bytes([]byte("G"))))
		}
	})
	return p
}

func (p *producer) note(v oip.Verdict, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		p.refused++
		return
	}
	p.last, p.verdicts = v, append(p.verdicts, v)
}

func (p *producer) judgedBy(version string) func() error {
	return func() error {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.last.Version != version {
			return fmt.Errorf("the last verdict is %+v, and %d parts have had none; want one of %s", p.last, p.refused, version)
		}
		return nil
	}
}
