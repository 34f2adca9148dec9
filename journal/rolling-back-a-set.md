# Several versions go back as one change

**The problem.** Models that share a backbone share its flaws, and each is the next one's fallback. Rolled back one by one, newest first, a line served every one of them on the way. Oldest first was safe, but a person had to know each line's order.

## One change, and one order for each version

HQ withdraws the set in one epoch, so no plan lies between two of its versions. The stop orders had two designs.

| Design | For | Against |
|---|---|---|
| One order that lists the set | One signature, and about a tenth of the bytes | Release 5 reads one version from an order. Its nodes would stop only that one, perhaps for another of the set, and its leader would decide only that one |
| **An order for each version, tied by `OrderSet`** | Release 5 stops and decides them all. Refusals, settling and the disk stay as they were | 500 versions put 8 MB on the links of two plants, and each machine checks 500 signatures |

- A line weighs a set's orders together. Singly, a line whose candidate and only good version are both in the set would leave the first for the second. Release 5 still does so, until the commit.
  The orders come oldest first, which keeps it off the others.
- Each order has a request id of its own. With the request's, a leader of release 5 would decide the first, and refuse the rest as a reuse of that id.
- The first order carries the request. A leader that has all of them decides that request, so a retry gets its answer, and `--meta` also selects what a replica that was behind had missed. A part of a set goes back under no id.
- No level is needed. A replica of release 5 drops only the history's list of the set.

**A set is refused only if none of its lines keeps a good version,** as one version is. We weighed asking that for each model name. It would catch a slip, but one product with a single version would then block the other 499, and
`--without-fallback` sends no stop orders. The dry run names such lines. `--to` goes with one version, since a set may have many names.

## What it cost to decide

Our first version ran the single rollback's searches for each member. Among 6,000 versions of 2,000 names, 500 took 5.8 s of CPU, and did so before any order went out. Three quarters was the advice on versions with the same weights.
Twins are now found once, and only ten members that have kin get that search: 0.3 s. A replica that only asks whether HQ would accept the set words no advice, which leaves about 0.1 s. These are CPU times from one profile each of `BenchmarkNames/rollback-of-500`.

[The manual](../docs/performance.md#many-at-once) has the time on real processes. There, 499 of the versions were never rolled out. No lab has had 500 versions in service.

## What is left

A plant keeps three versions of a name. If a set takes all three, its lines mark their verdicts until the fourth has come over the link. A plant's own set reaches HQ's history as one entry for each version.
