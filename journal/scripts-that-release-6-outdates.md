# Regression scripts that release 6 outdates

Testers of earlier releases left scripts outside this repository. Some rely on behaviour that this release changes on purpose. Each was corrected in a copy, which passes. The first and last row's copies were also read by a model that had not made them.

| Scripts | Why they fail now | The correction |
|---|---|---|
| Those on frames and runners that use a runner without numbers | A candidate needs numbered replies | The runner answers `{"numbered": true}`, and repeats each part's first 8 bytes |
| `commented-out-row-is-imported`, `label-file-with-notes-is-refused` | An unknown column is asked about | `--ignore-column` |
| `first-tray-through-four-cameras-loses-its-labels` | It never passed. The line must state its views | `cameras: {views: 4}` |

One more failure looked like these, and was ours: a model with `index: 0` and a single value was refused under protocol 1, although one value cannot be misread. A copy had dropped the `index`. We mended the rule instead.

`laps_test.go`, `restore_counts_twice_test.go` and `huge-jpegs-take-gigabytes` fail on release 5 too. Cases that are Go tests may also need the new names, such as `Baseline` for `Incumbent`. Not all of them were run.
