# A node whose disk hung went on judging with a withdrawn version

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** The node had to download its fallback to a disk that hung. It gave marked verdicts of the withdrawn version for over five minutes,
beside two sound mates.

**Cause.** Only a download that reported trouble made a node stop, and one that is stuck in a write reports none.

**Fix.** Stepping aside covers most of it. A node that lacks its fallback, and whose plan has been unsaved for 3 s, also counts as stuck. It then
stops down to the line's minimum and does not use up the cap, which would hold its mates' later swaps for as long as the disk hangs.

**Test.** `TestNodeWhoseDiskHangsLeavesAWithdrawnVersion` failed first. The tester's script passes.

**Cost.** A node on a very slow disk leaves service sooner.
