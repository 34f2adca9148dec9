# An agent did not send a refill mark that changed alone

**Found by.** A model that read `Tally.Equal`. It was shown only in Go tests.

**How it showed.** An agent had counted again, and then got an old record that moved no total of the version. It kept the new mark to itself until the totals next moved. HQ then took that move for the backlog:
20 new batches that came at once were missing from `kestrel quality` and from HQ's watch. Nothing was counted twice, since no count can come without its mark.

**Cause.** An agent sends a tally again only if it is not `Equal` to the last, and `Equal` overlooked `RefillMark` and `Trial`.

**Fix.** It compares both. `Trial` had lost nothing: it changes alone only when it is empty, or at a promotion, and the share that HQ then keeps still fits the totals that HQ has. Nor had HQ's own use of `Equal`,
for what to commit: HQ replaces a plant's totals only when their counts or rollouts change.

**Test.** `TestNewsAfterABacklogThatMovedNoTotalAreNotTakenForIt` failed first. So did `TestTalliesThatDifferInAnyFieldButTheirEpochAreNotEqual`, which will also catch a field that is added later.

**Cost.** One more tally after such a record, and after the promotion of a second rollout. If the plant is cut off between the record and the news, HQ still takes the news for backlog
(`TestNewsDuringACutAreNotTakenForABacklogThatMovedNoTotal`, expected to fail). Totals do not say how much of a rise came with the mark, and no fix was attempted.
