# A peer's restart failed a sound candidate on a two-slot node

**Found by.** A model that tried the fix for [a slow candidate](a-slow-candidate-leaves-parts-unjudged.md), which had caused this.

**How it showed.** Two nodes shared 40 parts a second, with a candidate of 26 ms and an old version of 15 ms. When one restarted, the other reported `load_failed`, and the rollout asked for a person.

**Cause.** To fall back from a candidate, a node had to call it failed.

**Fix.** It falls back first, and then [asks its peers](../whose-overload.md#a-missing-peer). If one is missing or has only just returned, it shows `waiting_for_line`, and tries the candidate again once all have served for 5 s. In the same case no part went unjudged, and nobody was called.

Its tester, a model, found two gaps. A node waited for ever, and called nobody, if its peer was silent only to itself and not to HQ. It now shows as refused after a minute of silence. And a peer that had been frozen for 2 s did not say that it had only just returned. It now does.

**Test.** `TestAMatesRestartFailsNoSoundCandidateOnATwoSlotNode`, which was an expected failure, `TestACandidateThatFellBehindFailsOnlyOnAWholeLine`, `TestANodeThatCannotHearItsMateAsksForAPersonAfterAMinute` and `TestAThawedNodeSaysThatItsMatesMayHaveHadItsParts`.

**Cost.** One more load. A new cause, which an agent of release 4 leaves out, and a field between peers. Until the next load, `node show` says that the version was too slow.
