# An old "Let line stop" form stopped the line for another swap

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** A form that was opened for leaving v3 was sent while the node refused to leave v2, and 40 parts got no verdict.

**Cause.** The form named only the line.

**Fix.** It names the version too, and the agent refuses the order if the line waits to leave another. The forms that start a node and admit a spare
still name no boot: their pages would read the same for the later wait.

**Test.** `TestControlRoomForeseesARefusedSwapAndStopsALineOnlyForTheSwapThatItShowed`. Before the fix it stopped at its earlier half, so only the
tester's script has shown this half failing.

**Cost.** None.

**Second look.** A tester, a model, sent a form that was opened for the swap from v1 to v2 while the node waited to go from v1 to v3, and 41 parts had no verdict. The form named only
the version that is left. It now also names the one that the plan wants, and is refused if that has changed. The same test has that step, which failed first.

**Third look.** From reading, by a model: the button that starts a waiting node named no boot, so an old form vouched for a later boot, which may have missed another rollback. The form now
names the boot, and is refused if the agent has heard another since. `TestAFormStartsOnlyTheBootThatItsPageShowed` failed without that check. It uses a stand-in for the agent, since a real
node that an agent answers waits for only 10 s, and a test that had to act within them would fail on a slow machine.
