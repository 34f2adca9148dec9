# When a link heals, files that the plant has rolled back give unmarked verdicts

**Found by.** A model that tested [the fix for a plant's late rollback](plants-late-rollback-of-a-withdrawn-name.md) on real processes, and had written none of it. Before that fix, the files stayed for good.

**How it showed.** p02 was cut off. HQ rolled back b1, a line's only version, published it as b1b, and named that with `--to`. p02 rolled b1 back too, with `--without-fallback`. At the heal its line served b1b unmarked, until the next epoch ended that. At 100 parts a second:

| Round trip | Unmarked verdicts | Runs |
|---|---|---|
| 30 ms | 2 | 4 of 5 |
| 200 ms | 13 to 38 | 6 of 6 |
| 600 ms | 54 to 119 | 5 of 5 |

There were none if HQ named b1b only after it had heard p02, or if the line had a fallback and got b1b from a rollout.

**Cause.** The plan that waits for the plant settles its order, and names b1b. `Tracker.Exchange` confirms that epoch to the very report that brings the plant's rollback, and `Heard` is committed only afterwards. A second cut in between should make the fault last, which nobody has tried.

**Why it is open.** It was found just before the release, and no fix was tried. The finder's idea is to confirm no epoch to a plant while one of its withdrawals is in `unheard`.

**Test.** `TestHQConfirmsNoFilesToTheReportThatRollsThemBack` is expected to fail. It shows HQ's answer, and not the verdicts.
