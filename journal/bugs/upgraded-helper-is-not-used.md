# A node reported the upgraded `kestrel-jpeg`, and went on using the old one

**Found by.** A model that tested [the decoder `strict`](broken-jpegs-are-judged.md) on real processes. That fix had caused it.

**How it showed.** HQ refused a rollout until the helper was upgraded. After that, with no restart, a rollout was cancelled for failing every part, and `rollback --to` such a version stopped the line.

**Cause.** The node's report asks the program on disk, but its helper processes live as long as the node.

**Fix.** A helper that answers as release 2's does is ended if its file has been replaced, and the frame goes to the new one.

**Test.** `TestAHelperOfRelease2EndsOnceItsProgramIsReplaced`, which failed first.

**Cost.** One look at the file for each JPEG, only while the old helper runs.
