# An old "Let line stop" form stopped the line for another swap

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** A form that was opened for leaving v3 was sent while the node refused to leave v2, and 40 parts got no verdict.

**Cause.** The form named only the line.

**Fix.** It names the version too, and the agent refuses the order if the line waits to leave another. The forms that start a node and admit a spare
still name no boot: their pages would read the same for the later wait.

**Test.** `TestControlRoomForeseesARefusedSwapAndStopsALineOnlyForTheSwapThatItShowed`. Before the fix it stopped at its earlier half, so only the
tester's script has shown this half failing.

**Cost.** None.
