// Package virtual runs a whole lab inside one process, in the virtual time of testing/synctest. The replicas, agents, nodes,
// links, stations and commands are the real code, with real TLS, Raft and files. Only the sockets and the clocks are not.
// Time passes only while everything waits, so a busy machine makes such a test slower, but changes none of its deadlines.
//
// A test begins with Ran, and gives Current to lab.Up:
//
//	func TestSomething(t *testing.T) {
//		if virtual.Ran(t, TestSomething) {
//			return
//		}
//		l, err := lab.Up(ctx, lab.Options{Simulator: virtual.Current(), ...})
//
// Cuts, splits, taps, slow links, kills, and wiped, old or damaged disks work as in any lab. These need real processes:
// pauses, wrong wall clocks, sick or read-only disks, runners and all other programs, and a process's own metrics.
// A machine's log lacks the lines that its timers write, and computing takes no time.
// The test cannot call t.Run or t.Parallel, and must dial and listen through package wire or http.DefaultClient.
//
// Time cannot pass while a goroutine waits for a sync.Mutex. If its holder waits for an answer or a timer, the test fails
// within seconds, and shows the line that waits. Make that lock a clock.Mutex.
//
// Only tests may import this package, since it links package testing.
package virtual
