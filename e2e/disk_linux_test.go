package e2e

import (
	"testing"

	"golang.org/x/sys/unix"

	"kestrel/internal/health"
)

// limitFiles makes a process's writes fail beyond a size of file. It is as near to a full disk as an ordinary user gets.
func (r *rig) limitFiles(name string, size uint64) {
	r.t.Helper()
	r.step("limit the files of %s to %d bytes", name, size)
	var limit unix.Rlimit
	pid := r.process(name).PID
	must(r.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &limit))
	limit.Cur = min(size, limit.Max)
	must(r.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil))
}

func TestDiskThatFillsInADownloadIsReportedAndStopsNoVerdict(t *testing.T) {
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: onePlant})
	r.limitFiles(node, 2_000_000)
	r.publishSized("v2", goodModel, 4_000_000)
	r.start("v2", atOnce+neverPassingGate)
	r.awaitNodes(node, health.Refused, "cannot write to its disk")
	r.awaitServing(node, "v1")
	r.limitFiles(node, unix.RLIM_INFINITY)
	r.awaitServing("*", "v2")
}

func TestRollbackArrivesWhenNoDiskInThePlantTakesAByte(t *testing.T) {
	all := []string{"p01/site/1", "p01/site/2", "p01/l01/n1", "p01/l01/n2"}
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	for _, name := range all {
		r.limitFiles(name, 0)
	}
	epoch := r.rollBack("v2")
	r.awaitServing("*", "v1")
	r.awaitNodes("*", health.Pending, "cannot write to its disk")
	for _, name := range all {
		r.limitFiles(name, unix.RLIM_INFINITY)
	}
	r.awaitStamp("*", "v1", epoch)
	r.rollBackAndWait("v2")
	r.trial("v3")
}

func TestAgentWhoseDiskFillsLeavesTheDownloadToTheOther(t *testing.T) {
	r := up(t, setup{fleet: onePlant + slowLink})
	r.limitFiles("p01/site/1", slowModel/4)
	r.publishSized("v2", goodModel, slowModel)
	before := r.link("p01").BytesToPlant
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("*", "v2")
	r.crossedOnce(before, slowModel)
}
