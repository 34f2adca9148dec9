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

[The manual](../docs/performance.md#many-at-once) has the time on real processes. There, 499 of the versions were never rolled out.

## What is left

A plant keeps three versions of a name. If a set takes all three, its lines mark their verdicts until the fourth has come over the link. A plant's own set reaches HQ's history as one entry for each version.

## What a tester found

Another model tried sets on real processes, on a machine with several times more work than cores. Its figures are rough.

| What broke | Cause | Fix |
|---|---|---|
| `rollback v3 --reason like v1` asked for v1 too. Release 5 refused the extra word | Every argument was a version | A set takes no version after a reason of one word. `TestTheWordsOfAnUnquotedReasonAreNotRolledBack` |
| Beside a replica of release 5, a set exited 2 with "HQ has no call", and was withdrawn all the same | The client took the first refusal for HQ's answer | A replica that lacks a call answers only for itself. `TestAReplicaThatLacksACallDoesNotAnswerForTheOthers` |
| With 480 versions suspended, nodes with 30 model names all but stopped, at 225 to 400 ms of CPU for a part | Each of a step's thousands of questions went through every order | A track weighs only orders that can bear on it: 22 to 29 ms. `TestATrackWeighsNoOrderOfAnotherName` |
| `TestHQOpensAfterARestoreThatKeepsMoreThanAnEntryHolds` timed out in its rollback, which withdraws 2,400 names of the same files | Each withdrawal copied three of the state's maps. The restore then searched the catalogue for each | One copy for a change, and ten searches. On two busy cores it had failed, and now passed in 41 s. `TestWithdrawingManyVersionsCopiesTheStateOnce` |

Two refusals also said too little. HQ's left out a deleted fallback, and a plant's named only the first version that it lacked.

**What held.** Sets of two and three took no line through another of their versions, where it had one outside the set. They were tried with and without a majority, with the leader killed or frozen, with HQ's disks lost, with twins, beside
other rollbacks, in a plant and on a line with one slot. Each was also tried with a replica, an agent and nodes of release 5. The control room's pages now have a test in a browser.

One lab had 240 versions in service and their 240 fallbacks in the set, on eight lines of one node. A plant rolled back its half, and a replica without a majority suspended them all. No part went to another version of the set.
The plant had left the set within 22 s. The suspension ended unmarked verdicts of the set after 0.9 s, and marked ones after 9 s, since the versions below were not loaded.

**What is left.**

- Those nodes still took about three times their usual CPU for a part while 480 orders stood, and up to 2 s to answer. Their cameras changed model name with every part. Eight parts got 503 during the swaps, which was not traced.
- A node of release 5 does go from a candidate to its line's only good version, if both are in the set. Other lines need the candidate's order, so HQ cannot hold it back.
