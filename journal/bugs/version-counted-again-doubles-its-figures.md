# A version that a rollback brought back had its figures doubled

**Found by** a model that checked the promises under faults. `kestrel quality` gave a plant 5,380 parts and 2,280 labels, where both agents had sent 2,690 and 1,140.

**Cause.** When newer versions push one out of the plants' stock, HQ turns its tallies into a series of periods and forgets their keys. A rollback brings the version back into stock, and the plants send the same tallies again. Only the rule for release 3's figures kept them out: drop what ends no later than the series' last period. That goes by dates, and by one date for all plants. Here one plant's stretch had joined its hour, 23:00 to 24:00, and the last period was another plant's, 23:05 to 23:10.

The first suspects were the stepped clocks and the changes of leader. Neither is needed: any stretch joins its hour after three hours.

The gate never saw the doubled figure. It reads the collector's tallies, which replace each other by key. Series feed only `kestrel quality`, its pages and the reports.

**Fix.** A series keeps a sum for each plant and release, with the end of the last stretch in it, by the stretch's key and not its date. Tallies that come again add only what they have beyond that sum. `TestAVersionThatIsCountedAgainCountsEachPartOnce` failed first.

Options that were weighed and not built:

- The latest end of any period, in place of the last period's. It mends this run, but not a stretch that joins its hour later, nor an agent whose clock has stepped.
- Dropping each stretch that begins before that end. It loses up to a day of new parts if the version serves again.
- Keeping the tallies of every old version. The log would grow by dozens of tallies for each plant and version, where a sum is as large as one period.

**What remains.** If a plant has lost old records, and a joined stretch has both old and new parts, the new ones first make up for the lost ones, so the figures can be too low. Series that release 3 wrote have no sums, and keep the rule by dates.
