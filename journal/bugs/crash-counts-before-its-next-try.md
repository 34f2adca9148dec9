# A crash counts as final before its next try

**Found by.** A model that read the scoring. It was not run on real processes.

**How it shows.** A reference crashed the serving model in one rollout. In the next it is due for another try, but the line passes before that try, with the image counted as unreadable.

**Cause.** `Board.next` asks whether a crash is due for another try, and `Board.count` does not.

**Open.** No fix was tried. Counting such an image as unscored is a few lines, but a node's restart would then take a line that has passed back to scoring, and hold its candidate in the middle of a rollout. That needs a trial on real processes.

**Test.** `TestALineWaitsForTheNextTryOfAnImageThatCrashedAModel` is expected to fail.
