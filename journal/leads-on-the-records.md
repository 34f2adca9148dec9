# The leads on a plant's records

Testing models left these leads from reading. Another model settled them, in tests of the packages unless it says otherwise.

## Refuted

| Lead | How |
|---|---|
| A retired line's lost image makes every backup exit 3 for good | It exits 3 rightly, since the line gets its references back when it returns. Removing the reference or adding the image again ends that, also while the line is retired. `TestALostImageOfARetiredLineCanBeRemovedOrAddedAgain` passed on the unchanged code |
| Seed 83 loses labels | They were stored. It showed [another bug](bugs/label-without-its-record-stands-against-nothing.md) |
| The upgrade guide names the wrong sign to wait for | By reading: the step is gone, since an upgrade from release 4 rebuilds no index |
| A case that fills both agents' disks timed out in its set-up, perhaps for lost records | On real processes it timed out in three runs of three, on a busy machine. It needs 560 MiB of records in 130 s. Beside eight busy loops, its cameras got 410,600 verdicts, and the agent's records grew steadily to 325 MiB. That is 830 bytes for each id of 810 random bytes, so the parts came too slowly. On three quiet cores the unchanged case passes: the first pass outlives the deletion for room |

## Shown and fixed

| Lead | Entry |
|---|---|
| An older and then a newer backup bring removed references back | [Clocks order references](bugs/clocks-order-references.md) |
| A rollout is scored on a set that lacks what a silent agent has | [A cut-off agent](bugs/cut-off-agent-scores-without-an-import.md). While a restored agent has yet to start, no running machine knows of its images, so the other's set is as it was before the restore |
| A backup lacks records that were deleted for room, or held passes | [The backup](bugs/backup-lacks-the-other-agents-images.md), [after a rebuild](bugs/new-index-forgets-a-deletion-for-room.md), [held passes](bugs/held-passes-stay-on-one-disk.md) |
| An agent that was away takes a full one's deletions for its own | [A full agent](bugs/full-agent-costs-the-other-its-records.md) |
| Nothing checks the catalog, and the sweep deletes a damaged page's images | It is checked hourly, and they stay (`TestImagesStayWhileDamageHidesTheirReferences`). [Lists say so](bugs/damaged-catalog-passes-for-whole.md) |
| A node that goes back to a withdrawn version hides its gap | [Another model's epoch](bugs/trace-hides-passes-beside-another-model.md) |
| A second sync is taken for proof | [A second sync](bugs/second-sync-is-taken-for-proof.md) |
| A starved node loses records | [A stalled disk](bugs/stalled-disk-drops-records.md) |

## Fixed from reading, and shown afterwards

- `tune` skipped damaged blocks. It names the gap, and `TestATuningThatIsTheFirstToMeetDamageNamesIt` fails with that taken out.
- A new log did not sync the folder two above it. It does now, at the cost of one sync when that folder is made. `strace` shows that sync with the fix and not without. No test cuts the power at that point.
