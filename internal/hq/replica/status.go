package replica

import (
	"fmt"
	"log/slog"
	"strings"

	"kestrel/internal/pki"
)

// Leadership says who leads. The zero value means that no leader is known.
type Leadership struct {
	// Leader counts from 1.
	Leader int
	Term   uint64
	// Self is true on the leader, once it has applied all that earlier leaders committed.
	Self bool
}

// Status is a replica's own view.
type Status struct {
	// Number counts from 1.
	Number int
	Leadership
	// Booting is true until the boot rule lets the replica take part, and the machine holds the log that it took.
	Booting bool
	// Silent lists the replicas that do not answer this one.
	Silent []int
	// Stranded says that no election will help it: a replica must come back first, or an admin must act.
	Stranded bool
	// DiskFails says that the last write of the log has failed, or that one is overdue.
	DiskFails bool
	// Trouble says in plain words what the replica waits for and what to do. It is empty with a leader and a sound disk.
	Trouble string
}

// Leader returns who leads, and a channel that is closed when that changes.
func (r *Replica) Leader() (Leadership, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.leadership, r.changed
}

// Unbroken reports whether a majority has been running ever since the term, so that the log has all that was acknowledged
// from then on. That holds for a replica that knows a leader. Any other may learn later that it does not.
func (r *Replica) Unbroken(since uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.session != nil && since != 0 && r.session.term < since+termLeap
}

// announce needs the lock.
func (r *Replica) announce(now Leadership) {
	if now == r.leadership {
		return
	}
	if now.Leader != 0 {
		slog.Info("HQ has a leader", "leader", pki.ReplicaName(now.Leader).ID, "term", now.Term)
	}
	close(r.changed)
	r.leadership, r.changed = now, make(chan struct{})
}

// Status returns at once, with or without a majority.
func (r *Replica) Status() Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	status := r.clusterStatus()
	switch {
	case r.diskFailure != nil:
		status.DiskFails, status.Stranded = true, true
		status.Trouble = fmt.Sprintf("%s %v. Make room on its disk, or mend it; the replica then goes on by itself.", names(r.self), r.diskFailure)
	case r.overdue.Load() > 0:
		status.DiskFails = true
		status.Trouble = fmt.Sprintf("%s has not finished a write to its log for over %v, and counts towards no majority meanwhile. "+
			"Mend its disk; the replica then goes on by itself.", names(r.self), diskOverdue)
	}
	return status
}

// clusterStatus leaves the disk out. It needs the lock.
func (r *Replica) clusterStatus() Status {
	status := Status{Number: r.self, Leadership: r.leadership}
	if r.session == nil {
		status.Booting, status.Silent = true, r.waiting.silent
		status.Trouble = bootTrouble(r.self, r.size(), r.waiting)
		status.Stranded = r.waiting.step == stuck || r.waiting.step != join && len(status.Silent) > 0
		return status
	}
	status.Booting = r.session.applied.Index < r.session.booted
	for _, peer := range r.peers() {
		if !r.session.links[peer][urgent].up.Load() {
			status.Silent = append(status.Silent, peer)
		}
	}
	if status.Leader == 0 {
		status.Trouble = leaderlessTrouble(r.self, r.size(), status.Silent)
		status.Stranded = r.size()-len(status.Silent) < majority(r.size())
	}
	return status
}

const forceAdvice = "an admin can force a start (kestrel hq force-start), which may lose the latest acknowledged changes"

func bootTrouble(self, size int, v verdict) string {
	booting := names(self) + " has restarted and does not trust its own disk"
	switch {
	case v.step == stuck && len(v.empty) == size:
		return "No replica has a usable log. Restore HQ from a backup."
	case v.step == stuck:
		return fmt.Sprintf("The log is missing or damaged on %s, a majority, so the rest may lack acknowledged changes. "+
			"Put the disks back, or restore HQ from a backup; or %s.", names(v.empty...), forceAdvice)
	case v.step == join:
		return fmt.Sprintf("%s. It waits for the leader, %s, to hand over the log.", booting, names(v.from.Number))
	case len(v.silent) == 0:
		return booting + ". It is comparing logs with the other replicas."
	}
	remedy := fmt.Sprintf("%s. No leader answers, so it needs every replica, and waits for %s. "+
		"Start or reconnect each; a lost one can be started on an empty disk at the same address.", booting, names(v.silent...))
	if size-len(v.silent) >= majority(size) {
		remedy += " If that cannot be done, " + forceAdvice + "."
	}
	return strings.Join(append([]string{remedy}, v.refusals...), " ")
}

func leaderlessTrouble(self, size int, silent []int) string {
	if size-len(silent) >= majority(size) {
		return names(self) + " knows no leader: an election is under way, or the others are still starting. If this lasts, see their status."
	}
	return fmt.Sprintf("%s needs %d of the %d replicas, and waits for %s. Start or reconnect them.",
		names(self), majority(size), size, names(silent...))
}

func names(numbers ...int) string {
	list := make([]string, len(numbers))
	for i, n := range numbers {
		list[i] = pki.ReplicaName(n).ID
	}
	return strings.Join(list, " and ")
}
