# Late records withdrew a good model

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** Two cameras saw each part. While one's node was cut off for 25 s, a version that rejected every defect was withdrawn for missing 29%.

**Cause.** A part counts as soon as its first view has come.

**Fix.** Until all of a line's nodes have shipped past a window, a defect that a version passed there is unsure if its part has fewer views than the line's
usual number.

**Test.** `TestMissesWaitForTheViewsOfANodeThatIsBehind`, which was seen to fail with the fix taken out, and `TestAMissIsUnsureWhileItsPartLacksAView`.

**Cost.** On a line where over a tenth of the parts get more views than the rest, the others' misses count up to ten minutes later, and not while a node is dead
or gets no parts. The usual number is the watch's own mean, so a camera that is away for nine tenths of a watch is forgotten.

**Second look.** A model that read this fix suspected that a dead node could blind a line's watch, and another tried that on the gate's rules alone. If the node's mates get its frames, a loss of half of the defects is still found, with second views on 5, 15, 30, 60 and 95% of the parts: those with the most views prove it. If a camera's frames go nowhere, every part lacks a view, and 3,000 lost defects of 6,000 prove nothing until the node is put in maintenance. The watch has to wait, since a node that is cut off sends the same nothing. But status calls the line watched. `TestALineThatADeadNodeBlindsIsNotCalledWatched` shows that.
