# An agent that was resumed with its memory hid records from its readers

**Found by.** The model that wrote the feed, by reading.

**How it showed.** A cursor was only a segment and an offset. Each process starts a segment of its own, but one that is resumed from an image goes on in the old one. It stores
the nodes' new blocks where the forgotten ones had been, and a cursor from before passed over them. So did the other agent's place in that log.

**Options.**
- Notice the resume, and start a new segment. Nothing shows it for sure, and blocks come before any call to the other agent.
- A checksum of the last block alone. Blocks often have equal sizes, so the same one can end at the same offset after different ones.
- A checksum of all the segment's blocks before the position. Chosen: it needs no detection, and no stored format changes.

**Fix.** Cursors and pulls carry that checksum. If it no longer fits, the reader begins the segment again, which only repeats records. The latest 64 checksums are kept, so a reader
costs one more read of what it has gained. That cost was not measured. A place that release 3 keeps has no checksum.

**Test.** `TestNoReaderMissesRecordsOfAnAgentThatHasUsedOffsetsTwice` rewrites the segment. No real virtual machine was resumed.
