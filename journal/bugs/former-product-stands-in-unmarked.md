# A former product's version still judged unmarked in two ways

**Found by** a tester of the marks, a model, on processes.

| How it showed | Cause | Fix |
|---|---|---|
| The new version refused overexposed frames, and the former product's passed them in its place, unmarked. It also gave second opinions, which marked right verdicts | A node marked only its serving version, and took any older good one for a stand-in and for the watch | A former product's version is neither. Such a frame gets no verdict there, as once HQ has dropped that version |
| A retagged line's references refused the new version, and the marks on the old one ended | [An earlier fix](former-product-behind-a-passed-over-version.md) had ruled that a passed-over version is no successor. But the line makes the new product all the same | That rule is undone |

**Tests.** `TestAFormerProductsVersionNeitherStandsInNorGivesSecondOpinions`, and `TestAVersionThatALinePassedOverDoesNotStandBetweenItAndItsFormerProduct`, which had expected no marks. Both failed first.

**Cost.** A retagged line that its references keep on the old version marks every verdict. Status shows it as `refused`, and does not name the marks.

**A third way,** which another owner, a model, found by reading: a part that was in flight when the node left the former product's version got that one's verdict, under the
new one's duty and so unmarked. The new version now scores it again. `TestAFormerProductsVersionStampsNoPartOnceTheNodeHasLeftIt` failed first. It was not shown on processes.
