# A fleet file in Windows-1252 garbled a class

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** `classes: [Riß]` was applied with exit 0, and each batch of labels with that class was then refused.

**Cause.** Decoding replaces the bytes that it cannot read.

**Fix.** The command refuses a fleet or rollout file that has the replacement character, names the line and says to save it as UTF-8. The decoder
itself is unchanged, because machines' own files and published models go through it and must still load.

**Test.** `TestAFileInAnotherEncodingIsRefusedWithItsLine`, which failed first.

**Cost.** A file that has such a letter only in a comment is refused too.
