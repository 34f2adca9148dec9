# An earlier version's catches counted as unbiased, and withdrew a better model

**Found by** a tester, a model, in two ways and with no fault.

**How it showed.** v2 was v1's weights with another line's threshold. v1's 366 catches then withdrew the better v3: 30 lost, none gained. And where the lab labelled
v2's rejects but few of the parts that only v1 rejected, the references credited to v1 were nearly all v2's catches: 57 lost, 8 gained, withdrawn too.

**Cause.** `ReferenceTest.Judge` pooled earlier catches with master images, on which a loss of 1% is proof. They are fair only if they hold the incumbent's misses
in their true share. Shared weights, fine-tuning and labelling by verdict all break that, and no count shows by how much.

**Fix.** Earlier catches withdraw a version only for the gross loss that the incumbent's own must prove. What was proof of less, or of a loss of up to half of a class, is a doubt: the
line does not serve, and its labels or a person decide. If the incumbent misses none of them they are as good as its own, and only a class or a likely gross loss is doubted.
Comparing weights, or that last rule alone, would have mended only the first case.

**Test.** The new cases of `TestReferenceOutcomes`. Its case "the same counts where false rejects are rare" (250 lost and 80 gained of 1,830) now wants a doubt: an equal
model gives those counts if the earlier version shared two thirds of the incumbent's misses.

**Cost.** Without master images, a loss of 1% to 10% holds the line and no longer withdraws the version at once, and where the incumbent misses none of the set it is
left to live labels. A better model can still be doubted. Collected catches of any kind still withdraw an equal model whose recall is well under 90% with independent misses.

**Labelling by verdict** has since been mended without weights. A reference notes the version that gave its verdict. What the incumbent judged and rejected counts as its own catch, and what it
passed counts nowhere, so the share of marked parts that the lab labels plays no part. The price: only parts that an earlier version judged can show a loss under about ten points.
`TestCatchesThatWereLabelledByVerdictHoldNoEqualModel`.

**Shared misses cannot be mended.** Of 823 earlier catches, let the candidate lose 63 and gain 8. It is either seven points worse, or it gains the other 55 among defects that the earlier version and the incumbent both missed.
Nobody has their images, so both give the same answers on every reference. A rule that lets the second serve lets the first serve. `TestEarlierCatchesThatShareTheBaselinesMissesAreADoubt` asserts the doubt.
