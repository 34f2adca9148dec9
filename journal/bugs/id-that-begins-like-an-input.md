# A saved part whose id began with an input's name could not be added again

**Found by** a tester, a model. With `--inputs top,side`, `side-17_top.png` was read as the `side` of `17_top`, and the part was refused.

**Cause.** Each input was tried at both ends of the name before the next.

**Fix.** All inputs are tried at the end first, where `--save` puts them. **Test.** `TestAPartsIDMayBeginWithTheNameOfAnInput`.
