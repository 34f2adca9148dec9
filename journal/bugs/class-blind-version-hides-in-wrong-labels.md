# Without second looks, a version that was blind to a class was promoted

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** v2 caught none of 16 labelled cracks, and saved many false rejects. Every test passed.

**Cause.** One class got the whole allowance for wrong labels, up to 6% of the saved false rejects, also in the test that only makes a wave wait.

**Fix.** `suggestsClassLoss` also takes the labels at their word. If they then show a loss over the class's limit at odds of 20, and the estimate is over half, the plant or wave waits and asks for second looks. Such counts still withdraw nothing.

**Test.** `TestAClassThatSeemsLostKeepsTheWaveWaitingWithoutSecondLooks`.

**Cost.** A better version waits for second looks or a person if wrong labels on its saved rejects outnumber a rare class.
