# A wrong announcement could not be corrected

**Found by.** Two models that tried the fixes, and had written none of them.

**How it showed.** After `plant prepare` or an MQTT message with the wrong name, the right one was refused for ten minutes, and its first 55 parts went unjudged.

**Cause.** [An earlier fix](a-second-announcement-unloads-the-first.md) let the first of two announcements keep its slot.

**Fix.** A station's own call names one camera's model, and still takes no slot from another announcement. One through an agent names a whole product, and comes before the earlier ones. Its answer lists those that have no slot now, and one that was still loading is refused. Agents repeat an announcement while it loads, so a repeat within 8 s of a later one does not turn the order round.

That fell short, as its tester, a model, showed: the wrong name took a slot back once the right one had had a part. An announcement that a later one has left without a slot now ends when that one's run begins, or after 8 s.

A further tester, a model, announced hub, shaft and hub within 8 s, and the third was refused. The node had guessed that it was a repeat of the first. Announcements now carry an id: the command makes one, and MQTT passes its own on. A node guesses only without one, or if it knows the earlier announcement only from a peer. The first draft lacked that exception, and its tester, a model, undid a correction with a repeat.

A known id does not prove a repeat, since release 4 lets a sender use one again. So over 8 s after a correction, any announcement counts as new. Its answer names what it has displaced.

**Test.** `TestANodeThatMissedAnAnnouncementDoesNotTakeItsRepeatForNew`, `TestACorrectionCanBeTakenBackAtOnce`, `TestACorrectedAnnouncementDoesNotComeBack`, `TestAWrongAnnouncementCanBeCorrectedOnAStoppedLine`, `TestAChangeoverIsAnnouncedThroughTheBrokerOfACutOffPlant`, and a scenario of `TestChangeovers`: "a correction takes the slot of a wrong announcement, also on a node that has missed it".

**Cost.** A field between peers, and `displaced` in the answer. Of two separate commands for one free slot the later wins again, and only its answer says so. Without an agent, only parts correct a station's wrong call. That call is the standard `load`, which names one model. A correction looks the same as a second camera's announcement, and to take it for one would unload a product that the node has called ready. So the node refuses, and says why.
