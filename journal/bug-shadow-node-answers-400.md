# A node in shadow answered 400 to frames that its mates judged

**Found by.** A tester of the clients, a model, on real processes.

**How it showed.** A camera sent frames that only the previous good version read. The mates had that one in their second slot, and judged them. The node that had a candidate in
shadow answered 400, so the Go client gave up half of a two-node line's parts, with no end.

**Cause.** A node thought of its mates only if it had asked a single version. The shadow's opinion made two, although it is no fallback.

**Fix.** It thinks of them whenever it has asked no fallback.

**Test.** `TestANodeInShadowLeavesToItsMatesTheFramesThatItCannotRead`, which failed first.

**Partly undone.** A tester of the fix, a model, cut one frame in 41 short on a busy line of two. Each 503 made the Go client pass the node over for 200 ms, and 30 of 800 parts were late.
So a file that does not decode gets 400 in shadow, as before. If only the fallback's decoder reads it, the bug stands: `TestANodeInShadowLeavesToItsMatesAFileThatOnlyTheirFallbackDecodes`.

**Left as it is.** Such a frame does not count against the serving version there, so the node stays in shadow and shows `no_verdicts`. To count it would let broken frames give the shadow an older incumbent.

**Cost.** On a line with an older good version, a frame that decodes, and that no version reads, gets 503 from a node in shadow, as it does from one with one slot. If all nodes are in shadow, the Go client gives `ErrNoVerdict` for it, not `ErrBadInput`.
