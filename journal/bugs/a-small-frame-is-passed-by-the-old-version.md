# Frames too small for the crop were passed by the old version

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A camera came back with binning on. The version that crops refused its frames, and the one before, which resizes, passed 600 of 600 defective parts with no mark.

**Cause.** Only a stand-in on a frame of the kind "doubtful" was marked, and this one was "unreadable".

**Fix.** [Every stand-in's verdict is marked](a-new-class-is-passed-by-the-old-version.md).

**Test.** `TestAPassIsMarkedIfAnotherVersionFailedOnThePart`.

**Cost.** Marks on such frames.
