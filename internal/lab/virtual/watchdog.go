package virtual

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// frozenLooks is how many looks in a row must find nothing that can run.
	frozenLooks = 3
	// spinLimit bounds the processor time for one virtual second, and workLimit that for a whole test. Both are several
	// times what any test needs. No limit is on real time, of which a busy machine may take any amount.
	spinLimit = 2 * time.Minute
	workLimit = 20 * time.Minute
)

// watchdog ends a test whose time has stopped, from outside its bubble.
type watchdog struct{ seconds atomic.Int64 }

// feed counts the virtual seconds, inside the bubble.
func (w *watchdog) feed() {
	for range time.Tick(time.Second) {
		w.seconds.Add(1)
	}
}

func (w *watchdog) watch() {
	parent := os.Getppid()
	var seconds int64
	var frozen int
	var workAtProgress time.Duration
	for range time.Tick(time.Second) {
		work := cpuTime()
		switch now := w.seconds.Load(); {
		case os.Getppid() != parent:
			_ = os.RemoveAll(os.Getenv(childVariable)) // nobody else will, and it may be in memory
			os.Exit(1)
		case work > workLimit:
			fail(fmt.Sprintf("The test has not ended after %d s of virtual time. It waits here:", now), "testing.testingSynctestTest")
		case now != seconds:
			seconds, workAtProgress, frozen = now, work, 0
		case work-workAtProgress > spinLimit:
			fail("Virtual time stands still, because something runs without a pause:", busy.String())
		case busy.MatchString(otherStacks()):
			frozen = 0
		default:
			if frozen++; frozen == frozenLooks {
				fail("Virtual time stands still, because these goroutines wait for a sync.Mutex, a real socket or a global channel. "+
					"If a mutex is held across a call or a sleep, make it a clock.Mutex.", stuck)
			}
		}
	}
}

// busy matches the stack of a goroutine that needs only a core or the kernel to go on.
var busy = regexp.MustCompile(`(?m)^goroutine \d+ \[(running|runnable|syscall|preempted|GC )`)

// stuck matches the stack of a goroutine in the bubble whose wait is not "(durable)".
const stuck = `^goroutine \d+ \[[^(\n]*(\(nil chan\))?, synctest bubble`

// otherStacks returns those of all goroutines but the caller's.
func otherStacks() string {
	for size := 1 << 20; ; size *= 4 {
		buffer := make([]byte, size)
		if n := runtime.Stack(buffer, true); n < size {
			_, others, _ := strings.Cut(string(buffer[:n]), "\n\n")
			return others
		}
	}
}

// fail ends the process with the message, and the first few stacks that match the pattern.
func fail(message, pattern string) {
	const most = 12
	wanted, shown := regexp.MustCompile(pattern), 0
	fmt.Fprintln(os.Stderr, message)
	for stack := range strings.SplitSeq(otherStacks(), "\n\n") {
		if wanted.MatchString(stack) && shown < most {
			fmt.Fprintf(os.Stderr, "\n%s\n", stack)
			shown++
		}
	}
	os.Exit(1)
}

func cpuTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // it fails only on bad arguments
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
