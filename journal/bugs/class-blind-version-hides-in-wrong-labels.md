# Without second looks, a version that was blind to a class was promoted

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** v2 caught none of 16 labelled cracks, and saved many false rejects. Every test passed.

**Cause.** One class got the whole allowance for wrong labels, up to 6% of the saved false rejects, also in the test that only makes a wave wait.

**Fix.** `suggestsClassLoss` also takes the labels at their word. If they then show a loss over the class's limit at odds of 20, and the estimate is over half, the plant or wave waits and asks for second looks. Such counts still withdraw nothing.

**Test.** `TestAClassThatSeemsLostKeepsTheWaveWaitingWithoutSecondLooks`.

**Cost.** A better version waits for second looks or a person if wrong labels on its saved rejects outnumber a rare class. That is not measured, since the benchmark's sound versions have one class. With that one, half the false rejects and 2% wrong labels, 37 of 60 runs need a person, before the fix and after it (seed 918273).
