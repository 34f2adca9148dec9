# A line that judged was shown as stopped

**Found by.** A model that tested the core.

**How it showed.** A line lost the plant's network and kept its cameras'. Status said that no node served.

**Cause.** A node that its agents do not hear was taken for one that is off.

**Fix.** Such a line is `unknown`, and marked `silent`. It stays among the stopped lines and raises the same alert, in words that name both possibilities.

**Test.** `TestALineWhoseNodesDoNotAnswerIsUnknownAndStillAnAlarm`, `silence.txtar`.

**Cost.** A program that looks for the state `stopped` must also look at `silent`, or at `stopped_lines`.
