# Large frames and large fleets miss their targets

**Found by.** A model that had written none of the code, and read what the manual and the journal admit.

**How it showed.** [Release 4's measurements](../../docs/performance.md) mark each miss. Large color frames with Pillow's filters take 80 to 284 ms, against a deadline of 80. A rollback of 3,000 nodes takes 278 to 1,024 ms, against a target of 100. With 30,000 nodes, `rollback --wait` takes up to 6.4 s, against 1.

**Cause.** Pillow's filters read every pixel, which four cores cannot do in time. The large labs' nodes queued for shared cores. We did not look into `rollback --wait`.

**Fix.** None was tried, since this release does no work on speed. The first miss breaks the deadline, and status then warns of `late_verdicts`. The rollbacks are far within the promised five minutes.

**Test.** None. The commands in the measurements repeat each figure.
