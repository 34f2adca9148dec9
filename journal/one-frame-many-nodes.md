# One frame must not take a line

**Problem.** A node killed a runner that spent 150 ms plus ten times its usual time on a part, and answered 503. The station did as told and
asked the next node. One overexposed frame that took a healthy model 0.4 s thus killed every runner of a line in turn: in the report, 264 ordinary parts
went unjudged, and an equal candidate was withdrawn. Failover had turned one fault into a common one.

The node also had a limit of 5 s on the wall clock, beside the supervisor's count of the runner's own time. A freeze of the machine ran into it,
and counted as a crash. That limit is gone, and so is the 1 s limit on waiting, which the same freeze tripped. The queue is now bounded by the work in it.

## A longer limit is not enough

With 5 s of own time a slow frame is only late. But a frame that really crashes runners still goes round, and so does a hang. These were weighed, and only the last was built:

| Design | Why not |
|---|---|
| Answer 400 after a crash, so that nobody retries | A runner also dies by chance, or because a candidate is broken. Each such death would cost a part that a mate could judge |
| Try the frame again in a throwaway runner | It takes a load's time and a model's memory, which a one-slot node lacks |
| Let the Go client count crashes | Most stations are not ours, and the manual tells them to try every mate |
| **The node warns its mates, before it answers** | Chosen. It needs nothing of the station |

A warned node takes the frame only while a mate is free, and marks itself before it asks, as for a swap. The last node waits up to 2 s for a mate to return
instead of refusing at once, since after a chance crash the part is innocent.

The warning names the part's id and a digest of its images. The digest alone would also catch a camera that repeats one white frame under new ids. But
any source that repeats its ordinary frames, as most test rigs do, would then lose them all to one chance crash.

## The client's hedge outruns the warning

The Go client asks a second node after 20 ms, and a node needs about 80 ms to know that it is held up. A slow frame was on every node of a small line before any could warn.
Warning earlier would fire on every busy machine, and hold back the very hedges that help there. Never hedging to the last node would leave a line of two helpless against a frozen one.

So before it gives a part to the last node, or a third, the client asks the silent ones for their name. A frozen node does not answer, and the hedge goes ahead on time. A live one does, and
the client waits until the warning would be out. The price: on a line of two, a part on a node that is alive and slow is late, where a hedge might have saved it.

One hole showed only in a trial at the default deadline, where a frame crashed three nodes of five. The first node crashed while the second had the hedge in hand, and the second,
not yet in trouble, told the third that it was free. A mate that is working on the same part now says that it is not.

## Whose fault a crash is

Striking every crash cancelled equal candidates. Excusing every crash would let a candidate through that dies on one frame in a thousand. The other version has usually scored the same
frame, so it decides: the node tells its rules of a death only once both opinions are in, and until then the fallback stands in. Where there is no other opinion, a candidate gets one excuse in ten minutes.

## A version that cannot read the frames

The fallback judges such a frame. We first meant only to keep it loaded, but a node that serves v2 in name and v1 in fact tells HQ that the line runs v2 well, and v1 then ages out of the line's
good versions. So ten in a row count as a failure of the version, which the rules for crashes already handle, with their reports and retries.

One-slot nodes needed one more rule, found by reading the turn rules: the first node to swap counted as serving while it refused every part, so its mate could leave too.

## Slow nodes

The client cleared a node's record at any answer, however late. Late parts of 320 at 40 a second, with nodes that take one part at a time
(`go test ./station -run XXX -bench LateParts -benchtime 1x`, one run each, on a busy 32-core machine):

| The nodes take, in ms | Before | Late nodes passed over | And no hedge that must come late |
|---|---|---|---|
| 30, 30, 30 | 1 | 0 | 0 |
| 30, 30, 90 | 87 | 3 | 4 |
| 20, 90 | 49 | 4 | 4 |
| 30, 30, 30, 200, 200 | 78 | 4 | 6 |
| 65, 65, 65 | 319 | 311 | 6 |

The last row was there only to show that passing over does no harm near capacity, and showed an older fault. That line is 87% busy. The first parts were hedged before any time was known,
and one hedge for five parts then kept it above 100% for ever. The last column also learns the usual time from the first answer.

## Memory for uploads

Requests share 256 MiB, and the oldest upload gives way. Refusing the newest instead would let stalled uploads keep out every part for 30 s. The first version counted a cut upload's memory
as free at once, and 80 stalled uploads of 20 MB still took a node to 868 MB, all of it garbage not yet collected. Waiting for the buffer, and using it again, gave 275 MB.

## What a second look found

Each was tried on a lab of one line, at 40 parts a second, with runners that take 1.5 s to load. One run each, on a busy machine.

| Case | Found | Done |
|---|---|---|
| One frame that crashes, hangs or takes 3 s, on three nodes | No ordinary part lost | |
| Three slow frames in a row | None lost, and 132 over 0.5 s | Left: no node can know a slow frame before it has met it |
| Three crashing frames with different ids, a quarter of a second apart | 52 ordinary parts lost | Left. Knowing a frame by its bytes alone would help only a camera that repeats itself, and could let two chance crashes stop a line that sends a test picture |
| Twelve 16-bit color PNGs of 200 kB, each of 32 megapixels | 1,608 MB: the bound covered decoding, but not the result or the garbage | 676 MB. The twelve take 8 s, not 6, and an ordinary part at that node still waits behind them |
| A one-slot node whose version cannot read a frame that a mate's fallback can | 400, so the station never asked the mate (found by reading) | 503 where a mate may hold an older version. Always 503 would have hidden a broken camera's fault from its station |
| The same node, restarted before the version had read anything | It had forgotten that the version was untried | It saves the last version that gave a verdict: one write for each swap |

**Confirming a rollback from memory.** HQ counted a node only once the plan was on its disk, so one read-only node kept `rollback --wait` open for ever, while the plant's
own view counted it. We weighed confirming only once an agent has saved the plan. But every other rule takes a disk that refuses writes for an old disk, against which a
confirmation never held. What remains is a plant in which no disk took the plan, and which restarts whole while it is cut off.
