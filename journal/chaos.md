# Chaos on real processes

## The problem

The simulation runs the rules, and the end-to-end tests run one fault at a time. Neither runs the real I/O under faults that overlap.
The roles may hold no lab code, so every fault has to act from outside them.

## Clocks

| Option | Verdict |
|---|---|
| libfaketime | Not tried: Go does not read clocks through libc |
| A time namespace | `unshare -U -r -T --boottime` ran here. It cannot shift the wall clock, nor step any clock of a running process |
| An offset inside `internal/clock` | Not tried: a hook in production, and it would miss Go's timers and every `time.Now` in a library |
| Rewriting the process's pointer to the vDSO's `clock_gettime` | Chosen: a parent may write to its child's memory, and the shipped binary runs unchanged |

The price is 58 bytes of amd64 machine code. Elsewhere chaos leaves out the two clock faults. The boot clock is read by a system call and
stays true, so a pause that stops that clock too, as some virtual machines' do, is neither tested nor promised.

## The checks

They rebuild what was allowed from HQ's history and the operators' own files, and share no rule with the system. Leaders' clocks are stepped,
so a change is dated by the reads on either side of it. Each call carries a unique reason, so the final history settles unknown outcomes
before Porcupine searches.

## What it found

**A replayed confirmation kept a candidate alive.** Only TLS tied an answer to its request. With old confirmations replayed, nodes served
a candidate past `health_max_age` (seed 6). An exchange now carries a nonce that HQ repeats. I had suspected this from the code.

**Damaged labels stayed on one disk.** After one flipped bit or a cut in an agent's log of labels, its index still listed them, so it turned
away the other agent's copies. Seed 5 lacked 9 of 7,357 labels three minutes after the storm, and seed 4 hung after the same fault. The
loss of the other disk would then have lost them. An agent now reads that log at each start and every hour, and new damage rebuilds the
index, which fetches them again.

## A copy that fits no part

**Problem.** Seed 20270106 put an agent's old disk back in storm 66. It fetched all but 3 of 92,896 labels, which then stayed on one disk.

**Cause.** A camera had sent three parts to a suspended node, and then to a second whose clock was stepped to 1970. Both judged them.
Live, the agents corrected for that clock and saw one part for each id, and acknowledged labels that had no time. A backlog
gets no such correction, so the refilled agent saw two parts. It dropped each copy that it could not give to one part, and its pull moved on.
A copy that looked like a repeat or a contradiction was dropped too, even if it was for another part with the same id.

| Option | Verdict |
|---|---|
| Make both agents see the same parts | They cannot: records come in any order, and some are lost |
| Give every label a time before it is acknowledged | A label may come before its record |
| Store every copy that is in doubt, each time it comes | The agents would pass it to and fro for ever |
| An index key for every label | A second entry for each labelled part, which shortens the index's reach |
| A key only for a label that its part's entry does not show | Chosen: a label that follows its record costs no more room |

**Choice.** Only the agent that a sender calls may refuse or correct a label. Any other stores the copy as it is, and counts it only if its part is
not in doubt. So two agents' counts can differ by such labels.

## Where chaos was wrong

**Random faults were too blunt.** I removed rules from the system one at a time, and ran seed 1 for 90 s. Every check passed its tests on
broken histories, but the run seldom made such a history: a wave passed, or was blocked for another reason, long before a silent node's report
went stale.

| Rule removed | Random faults | With aimed faults |
|---|---|---|
| A one-slot node counts its mates before it leaves | Found | Not run |
| A wave needs fresh reports | Missed | Found |
| A candidate expires without word from HQ | Missed | Found |
| A booted node catches up before it judges | Missed, with only part of the rule removed | Found, with all of it removed |
| A confirmation repeats the nonce | Found by one of six runs of 4 minutes | Found |

So every other storm now pauses a wave that is ready, cuts one of its plants off, and resumes it once the reports are stale. A new fault
boots an old disk behind a cut.

**One false alarm.** In seed 10 the first wave passed 2 s after the taps went on, on counts whose beacon had left HQ before that. The check
took a beacon that it had not seen for a stale one. Dating such a beacon to the moment when the taps went on
would have let one of any age pass, so a run now waits out `health_max_age` after that moment.

## Cold starts and replicas' orders

A cold start was drawn like any fault, and lasted 13 s, so nothing checked the promised 15. In a storm the check is nearly always excused: some other fault is in the
plant, or has just taken a disk. Each run therefore closes with a cold start that has the plant to itself. Our first excuse for a lost disk, 30 s, excused that one too, and the run
said "untested". It now lasts until the fleet is next seen whole.

The operators' client asks every replica at once, so the majority nearly always answered first, and a stale replica's order was never the only one. Two faults now send a rollback to one
replica alone, and the close does both: a revoked token at a follower, which HQ must lift, and the last rollback at a deposed leader, which only the plants can report.

The new faults changed each seed's storms, and two runs of 3 minutes then failed in the last act, both through the system's fault:

| Seed | What happened | Now |
|---|---|---|
| 2 | HQ went back to a snapshot from between the finding of a clone and its revocation, and took the replacement for a clone | A plan that revokes the key clears the mark |
| 3 | A line ran v14, could load neither v17 nor v18, and took the candidate v26. The promotion pinned the newest good version on its disks, v18, and dropped v14. After the rollback of v26 it had nothing that loads | The two newest on a node's disk are pinned. Pinning all that it holds kept seven on the agents after quick releases, since nodes delete theirs a little later |

## Two runs that failed

At `133faf8` the short run passes, and both of those seeds fail with `--duration 3m`, side by side on a quiet machine. Neither breach showed in that form in [later runs](#the-same-two-seeds-later).

| Seed | The breach | What the logs show |
|---|---|---|
| 2 | Waves 3 and 4 passed with no fresh report of the candidate from four required nodes | Both passed within 5 ms of a waiver, and at least two of the nodes had not yet loaded it. Perhaps the rule that a waiver overrules a doubt of references, under which a held node need only be heard from. We have not confirmed that |
| 3 | Four nodes left the good v3 for v2 without cause | A racing operator started a rollout of v2 just after v3's promotion, and the nodes obeyed it until it was cancelled. The checker knows no such cause, so it is probably the one at fault |

## The same two seeds, later

Seeds 2 and 3 ran side by side for three minutes, three times, on a busy machine. Both passed without the race detector, and once with it. The third time,
with it and at `2b99b25`, both failed. They were in CI for some minutes, and were taken out again because none of the three causes is known. The test's folder
was deleted with the record in it, so run the command itself, which keeps it.

| Seed | What it said | What is known |
|---|---|---|
| 2 | With HQ on its snapshots, `p03/l02/n1` left v16 for v1 | A poisonous frame crashed both of that node's models, and its log ends on v16. The fallback may judge a part in hand meanwhile, so the check may be at fault |
| 3 | `p01/l02/n1` left the good v10 for v9 without cause | It was about when a storm with a rollback at a deposed leader ended. The check had just stopped excusing a step back after a refused rollback |
| 3 | With HQ on empty disks, it never had a leader again: two of three replicas lacked their log | That storm also put `hq/1` on an old disk, 7 s after all were emptied. If HQ had not been founded again by then, the boot rule is right to wait |

Four more runs under the race detector, kept this time, repeated the first and the last of these. Both were faults of the harness:

- **The poisonous frame.** The record has one verdict of v1, on a part that was in the node when the frame crashed its model, and v15 again 0.6 s later. That is the stand-in which
  the manual promises, and the main check allows it. The last act's check now does too, from the crash until the node's next verdict with the version (`TestANodeThatMustStayUsesItsFallbackOnlyWhileItsCrashedModelIsAway`).
- **The emptied HQ,** in both runs of seed 3. The storm split the replicas within a second of their start, and their logs show that they never founded a cluster. One then got an old disk. With two
  empty replicas and one that has a past, the boot rule must wait for a person. A fault that costs a replica its disk now waits until all have joined, as it does in every other storm.

With those changes one run of seed 2 and three of seed 3 passed, without the detector. The step back from v10 to v9 has not come again in five runs of seed 3, so its cause is still unknown.
Our guess is a rollout of the older version that was cancelled while the one-slot node loaded it. A test of the rules showed that such a node did then serve it, which is mended. After that, one run of seed 2 and two of seed 3 passed with the detector. The failure was too rare for those to confirm the cause, and [the guess was only half right](bugs/cancelled-way-back-is-taken-for-good.md):
aimed at that moment, the same breach came in half of the tries, with that fix or without.

After that bug's fix the two seeds passed 20 of 20 runs, and 8 of 8 on the next day at loads of up to 300, all without the race detector. They are now in CI, one after the other.

## Not covered

Killed processes lose no unsynced write. Full disks, restores, excuses, roster changes and messages replayed within a plant are not among
the faults. The search for leaks knows part ids and images in three spellings, and would miss a hash or a compressed copy.

## One hour

Seed 2027 ran for an hour at `6139e1c`, with 3 replicas and 118 storms, on a machine that other work swamped at times. Every promise held: 2,116 acknowledged
changes, 535,152 verdicts, 702 nodes rolled back (the slowest in 1.5 s of connected time), 470 passed waves, 2,105 one-slot swaps and 770,814 copies of labels.
9,140 parts went unjudged, all on lines whose nodes the faults had taken out.

Seed 20270106 had found an agent that lacked three acknowledged labels. With that fixed (`ef0f732`), it held for 55 minutes and 109 storms at `0bd7075`, with 709,862 copies of labels looked up. That alone proves little: a seed
fixes the faults but not their timing, and it took 66 storms to fail. The deterministic test is what holds the fix.

## Three failures that were the harness's

Of seeds 2 to 23, at 25 s each on a loaded machine, three failed:

| Seed | What it said | Cause | Now |
|---|---|---|---|
| 16 | A line had no serving node | A cloned node went on judging until its revocation came through, and the checks took that for its return. So its replacement had no excuse | It is stopped before the fault counts as in force. The checks are unchanged |
| 21 | A clone could not be replaced | An HQ on empty disks reports the clone and advises `machine revoke`, but knows no machine for up to 90 minutes | [Mended later](bugs/revoke-after-a-restore.md), and that pair is drawn again. Seeds 21 and 24 passed once each, with a build that forced it |
| 23 | A node "still stamps" a withdrawn version | That was its last verdict. It had lost its memory, fell back to a version whose load kills it, and in the last act nothing started it again | Killed nodes are started again in that act too |
