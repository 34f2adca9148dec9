# Two damaged frames stopped a one-slot line, and sent it back

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A line had taken a version at rest. Its first two frames were cut short, the Go client asked each node about five times, and every
node gave the version up.

**Cause.** The ten failures that end an untried version counted requests, and counted a file that no model ever saw.

**Fix.** A retry of the same part and bytes counts once, and leaves one record, so it cannot use up an id's views either. A file that does not decode
does not count. It still keeps mates from relying on the node, since its decoder may be the cause. The line's last node keeps the old version in any
case.

**Test.** `TestAStationsRetriesOfOneFrameCountAsOnePart`, `TestDamagedFramesDoNotCountAgainstAnUntriedVersion` and
`TestOnlyAFileThatDoesNotDecodeIsDamaged`. The tester's script waited for all three idle nodes to swap, so we ran a copy that allows for the last.

**Cost.** A one-slot node stays on a version whose decoder refuses all of a camera's files. It reports `no_verdicts`, and its last mate keeps the old
version.

**A tester of the fix,** also a model, showed that the cost above was a new bug: a version whose decoder lacks the camera's format was never given up,
and its line stood once the other node died. Files that do not decode now count once they have gone on for 5 s with no verdict
(`TestAnUntriedVersionThatDecodesNothingIsGivenUp`). The tester's script passes. A camera that starts with 5 s of broken files sends an untried node
back for a minute.

**Third look.** A model that tested that change found that it had brought the bug back for standbys. With four or five one-slot nodes, a station that
asks them in a fixed order and one frame in 20 cut short, up to three nodes went back from a sound version after some 8 s. No whole frame lost its
verdict. A standby gets only the frames that its mates could not read, and `Undecoded` takes ten of those over 5 s for a version that decodes nothing,
although a mate judges with it. [That is mended](standby-gets-only-broken-frames.md).
