package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	goruntime "runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
	"kestrel/station"
)

// stacksSocket needs no file, so it works on a frozen disk too.
func stacksSocket(pid int) string { return fmt.Sprint("@kestrel-e2e-stacks-", pid) }

// showStacks makes a lab's node give the stacks of its goroutines to the test.
func showStacks() {
	if goruntime.GOOS != "linux" || os.Getenv(runtime.LabVariable) == "" {
		return
	}
	listener, err := net.Listen("unix", stacksSocket(os.Getpid()))
	if err != nil {
		return // a node that cannot be looked into is never excused
	}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			_ = pprof.Lookup("goroutine").WriteTo(conn, 2)
			conn.Close()
		}
	}()
}

var goroutineHead = regexp.MustCompile(`^goroutine (\d+) .*?\[(running|runnable)?`)

// partWaitsIn returns nil only if the node has no part in hand that waits for something, or that is still there at a second look.
// A request that has not reached its handler may be a liveness call, so it counts only if both looks find it.
func (r *rig) partWaitsIn(node fleet.NodeID) error {
	var working []string
	for look := range 2 {
		stacks, err := r.stacksOf(node)
		if err != nil {
			return fmt.Errorf("cannot look into it: %w", err)
		}
		for stack := range strings.SplitSeq(stacks, "\n\n") {
			head := goroutineHead.FindStringSubmatch(stack)
			isPart := strings.Contains(stack, "kestrel/oip.(*server).infer")
			atPort := strings.Contains(stack, ".afterThaw.") && !strings.Contains(stack, "kestrel/oip.(*server).")
			switch {
			case !isPart && !atPort:
			case head == nil || look == 0 && isPart && head[2] == "" || look == 1 && slices.Contains(working, head[1]):
				return fmt.Errorf("a part is here:\n%s", stack)
			case look == 0:
				working = append(working, head[1])
			}
		}
		if len(working) == 0 {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	r.t.Logf("%s has no part in hand: if it owes one, a thread must have stood still", node)
	r.logStations.Do(func() { r.t.Logf("the stations of this process are here:\n%s", stationStacks()) })
	return nil
}

func (r *rig) stacksOf(node fleet.NodeID) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	status, err := r.Status(ctx)
	if err != nil {
		return "", err
	}
	i := slices.IndexFunc(status.Processes, func(p lab.Process) bool { return p.Name == string(node) })
	conn, err := new(net.Dialer).DialContext(ctx, "unix", stacksSocket(status.Processes[i].PID))
	if err != nil {
		return "", err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(patience)) // an open socket takes one
	stacks, err := io.ReadAll(conn)
	return string(stacks), err
}

func TestALookIntoANodeFindsThePartThatWaitsThere(t *testing.T) {
	if goruntime.GOOS != "linux" {
		t.Skip("it needs Linux's abstract sockets")
	}
	const node = "p01/l01/n1"
	model := t.TempDir()
	must(t, runtime.WriteSim(model, runtime.Sim{Recall: 1, JudgeMS: 3000}, smallModel))
	r := up(t, setup{fleet: onePlant, model: model})
	must(t, r.partWaitsIn(node))
	line, err := station.New([]string{r.process(node).URL}, station.Options{Line: "p01/l01", Timeout: patience})
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		for clock.Sleep(ctx, 10*time.Millisecond) {
			_, _ = line.Judge(ctx, "slow", oip.Bytes([]byte("G")))
		}
	}()
	defer func() { stop(); <-sent; line.Close() }()
	r.await(func() error {
		if err := r.partWaitsIn(node); err == nil || !strings.Contains(err.Error(), "simModel") {
			return fmt.Errorf("the look did not show the part in the model, but: %w", err)
		}
		return nil
	})
}

// stationStacks shows a part that is held up on the camera's side.
func stationStacks() string {
	var all strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&all, 1)
	stacks := slices.DeleteFunc(strings.Split(all.String(), "\n\n"), func(stack string) bool { return !strings.Contains(stack, "traffic.(*camera)") })
	return strings.Join(stacks, "\n\n")
}
