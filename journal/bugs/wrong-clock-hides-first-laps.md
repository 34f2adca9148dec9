# In a carrier line's first laps, a challenge passed a miss if a node's clock was wrong

**Found by.** A model that tried to break [the fix of first laps](first-laps-count-as-cameras.md), on real processes. Release 4 passes the miss too.

**How it showed.** Two nodes took turns at one camera, and one's clock was a minute fast. The bad part was rejected, and passed 11 s later. `plant challenge` exited 0.

**Cause.** `usualViews` compared times from different nodes' clocks. Half of the ids seemed to come a minute later, so `cameraSpan` took laps for cameras. The same mistake refused a sound challenge if each of two cameras had its own node.

**Fix.** It goes by the agent's clock, as the challenge's own parts do. A trace now gives its reader each block's clock error for that.

**Cost.** None. An error of up to 2 s is still taken for none.

**Test.** `TestAWrongClockChangesNoChallenge`, which failed before in both ways. The finder's challenge is now refused.
