# A node in shadow answered 400 to frames that its mates judged

**Found by.** A tester of the clients, a model, on real processes.

**How it showed.** A camera sent frames that only the previous good version read. The mates had that one in their second slot, and judged them. The node that had a candidate in
shadow answered 400, so the Go client gave up half of a two-node line's parts, with no end.

**Cause.** A node thought of its mates only if it had asked a single version. The shadow's opinion made two, although it is no fallback.

**Tried, and undone.** It thought of them whenever it had asked no fallback, and so answered 503. A tester of the fix, a model, cut one frame in 41 short on a busy line of two.
Each 503 made the Go client pass the node over for 200 ms, and 30 of 800 parts were late. So a file that does not decode got 400 again.
The next tester, also a model, sent a whole frame of the wrong size instead: 24 and 44 of 977 sound parts were late, against none before the fix. All nodes were in shadow, so none had the fallback.
An odd frame is far more common than a camera that only the older version reads, so the rest is undone too.

**Tests.** `TestAFrameThatNoVersionOfTheLineReadsIsBadInput` failed with the fix. The bug stands: `TestANodeInShadowLeavesToItsMatesAFrameThatOnlyTheirFallbackReads`.

**Not tried.** To answer 503 only if a mate says that it has the fallback loaded. Even then, odd frames would make parts late while only some nodes are in shadow.
