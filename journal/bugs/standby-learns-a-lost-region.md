# A standby node takes a lost region for usual

**Found by.** A model that tried to break the fixes of frame sizes. Release 4 has it too.

**How it showed.** One node marked all frames of a camera that had lost its region. When it died, its peer marked none of 150.

**Cause.** Those were the peer's first frames, and a second camera looks the same.

**Fix.** None yet. Taking the peer's sizes in the place of a node's own marked these, but [also marked a second camera for ever](later-camera-is-marked-for-ever.md). Untried: peers could share the sizes that they have doubted.

**Test.** `TestAStandbyNodeDoubtsALostRegionInItsFirstFrames`, expected to fail.
