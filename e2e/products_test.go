package e2e

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

func TestOfRolloutsThatStartAtOnceOnlyOneGetsTheLastSlot(t *testing.T) {
	simulated := func(i int) string {
		dir := t.TempDir()
		must(t, runtime.WriteSim(dir, seeded(goodModel, plan.Version(fmt.Sprint(i))), smallModel))
		return dir
	}
	names := []string{"top", "bore", "side", "hub", "rim", "pin"}
	r := up(t, setup{fleet: onePlant, model: simulated(-1)})
	r.listNames(len(names)+1, simulated, names...)
	var files []string
	for i, name := range names {
		p := r.product(name, []byte("a frame"))
		must(t, p.Prepare(t.Context()))
		defer p.run()()
		r.run("model", "publish", simulated(len(names)+i), "--version", name+"-2", "--model", name)
		files = append(files, r.file(name+".yaml", "version: "+name+"-2"))
	}
	r.await(func() error {
		out, err := r.Run(t.Context(), "status", "p01/l01")
		if err == nil && strings.Count(string(out), " in use ") < len(names) {
			err = fmt.Errorf("HQ has not heard of every name:\n%s", out)
		}
		return err
	})
	r.freeze("hq")
	var starts sync.WaitGroup
	var started atomic.Int32
	for _, file := range files {
		starts.Go(func() {
			if _, err := r.Run(t.Context(), "rollout", "start", file); err == nil {
				started.Add(1)
			}
		})
	}
	time.Sleep(300 * time.Millisecond) // so that the calls reach HQ together
	r.thaw("hq")
	if starts.Wait(); started.Load() != 1 {
		t.Errorf("%d rollouts have started, with one slot free", started.Load())
	}
}
