# HQ catches up from its plants, and never merges

The code is `internal/hq/catchup`; `closed.go`, `copies.go` and `rescue.go` in `internal/hq`; `open.go`, `bury.go`, `diverged.go`, `restore.go` and `marks.go` in
`internal/hq/rollout`; and `internal/site/logcopy.go`. It replaces the merge of [histories.md](histories.md) and [what-outlives-a-restore.md](what-outlives-a-restore.md),
whose code is in commit 6d5f7769.

## The problem

After a restore, snapshots or empty disks, HQ acted at once on what it had. When a plant then showed a plan that HQ did not know, HQ merged it, and had to guess
for each field which side was newer: by 32 marks, by wall clocks, and in one place by the wording of a history entry. Each fix added a guess. Twenty tests that were expected to fail
had this one cause: an acknowledged fleet file was undone, a revoked machine was trusted again, `rollback --wait` exited 0 while the version judged. The manual needed a table of
eight guesses and six steps by hand.

A plan is a projection of HQ's state for one plant, so no merge of plans can give the state back. And a command that is decided against an old state cannot be repaired
afterwards: one that changes nothing there leaves no record at all.

## The options

| Option | Why not, or why |
|---|---|
| Put more of the state into plans | Release 3's way. A rollback waits for every byte of a plan, plants would read each other's secrets, and the old decisions remain |
| Make plants Raft learners or voters | Voters put every change behind 24 links. Learners need a membership change, and so the majority that is missing |
| Wait for every plant | One cut link after a power cut would stop all changes |
| Wait for one plant | A version that most plants know to be withdrawn starts in the one that missed it |
| **Plants keep a sealed copy of the log, and HQ waits for half of them** | HQ has its own state back, whole, before it decides anything. Where two histories really exist, a person picks one |

A small abstract model came first. Its first rules failed in ten ways, and each failure gave a rule: a closed HQ logs nothing, since even a rollback would fork the log;
opening is an entry, or a late copy undoes a fleet file that changed nothing; copies that conflict wait for a person; a restore's own entry waits for the opening; a
plan lists its runs, or a node that was off loses a promotion to a higher epoch; a diverged plant keeps its copy; a rollback awaits whoever is unheard; a new plant needs a witness.

## Where the code differs from that model

**How replicas agree that HQ is closed.** The first idea was a flag on each replica that had booted without a running majority. That fails twice. The third replica of a cold start
sees two running, boots warm, and may lead. And one that ran throughout may lag behind a change that the other two have lost. A "close" entry in the log leaves a gap before it commits.
So a cold boot raises Raft's term by 256, the opening records its term, and HQ is open while the term is within 256 of that. Any majority then has a member with the new term,
and Raft itself carries the news. There is no new message. 256 elections in a row close HQ for a few seconds, which errs on the safe side. A much larger leap would run ahead of
the clock, by which the boot rule tells a new founding from an old disk.

**The grace is 7 s, not 10.** A command waits 10 s for an opening. With a grace of 10 s, one that was given right at the start failed just before HQ opened.

**A new cluster opens with its first change,** and not when it starts. With no plant on record it would otherwise open at once, also after it had lost its disks in its first week, and all plants would
diverge. The identity folder also remembers which plants there were, so only the safe copies depend on the week.

**Opening raises no epoch** if every plant is there. That needs the run of an epoch apart from the open run, and keeps `--expect-epoch` valid across a power cut.
Since release 5 [the next epoch leaps](bugs/one-epoch-for-two-changes.md), and [an opening without some plant pauses rollouts](bugs/an-empty-hq-shipped-a-rolled-back-version.md).

**Unheard goes by nodes.** With one flag for a plant, one dead node anywhere would have made every later `--wait` exit 3, and a fleet of 3,000 always has one.
A plant's first report replaces the flag by the nodes that its agent has not heard, and only their lines stay awaited. That change has no entry in the history, or each power cut would leave 24.

**Half of the plants witness a new one,** not one. One witness need not be among the half that lets HQ open. With an even number it can still be missed: see the limits below.

**An admin token from the identity folder is signed, and not logged.** It is needed most while HQ can log nothing.

## What the simulation found

`TestCatchingUp` runs the real rules of HQ and of the agents, with simple nodes: 40 random steps of calls, late answers, commands, power cuts, old and empty disks for HQ,
forced starts, restores, and lost disks in plants. It found two faults that the abstract model lacked the detail for.

- We first widened a rollback's exposed lines when it was made, if some plant was unheard. But an old log can hold a finished rollback of a version that the lost history went on to
  promote (schedule 1717). Now the wait looks at who is unheard when it is asked. That also deleted the code that reopened rollbacks for a diverged plant.
- `restore --replace` counted as a choice even where the backup simply continued the log, so a real conflict was buried unasked (schedule 1242). Scripts always pass the flag, since release 3 asked for it.

Each of 20 mutants, one for a rule, is caught. Random steps took too long for several, so those have a schedule of their own. One survived until the
simulated agent could poll before it had reported, as a real one does.

## What a tester found on processes

The simulation has one agent in a plant, no maintenance and no tokens, and eleven faults lay there. Most had one cause: HQ went by its own roster and
catalogue for a plant that has another history's.

- HQ opened on one agent's word, though its mate had later changes at the same epoch. It now waits the grace for each agent.
- `rollback --wait` exited 0 for a plant that HQ knew only by name, or took to be in maintenance. It never ended for a diverged plant that had been retired.
- A version or token that only a diverged plant knew could not be ended. HQ now records those of the plan that it is shown.
- `restore --from-plant` borrowed HQ's own log back from an agent that had missed the lost changes.

## Names that two histories share

Three later faults came from taking a name for one thing in both histories.

- **Tokens** are now ended by hash. One whose name has been given again is recorded as `NAME~HASH`. Refusing to give the name again would not do, since the plant may call only afterwards.
  The same change mended a burial, which had dropped the revocation of such a token.
- **A version** with the same name and files in both has the higher generation, whichever HQ hears first. Otherwise the rollback before a `publish --from` withdrew the name in the plant that served it.
- **A rollback** that HQ has only from a plan gets its author when the copy comes, and its model's record, marked as deleted.

## Tests that had become weaker

`TestLinesChangeOnlyWhenTheyShould` never told HQ that a plant had reported, so after one restore it skipped a check for ever. It now does, and also wants any line with a lost plan to be awaited.
That failed at once: a plant that left the fleet file unheard and then returned to it was awaited by no rollback. A returning plant now counts as unheard.

A loss of HQ's disks before the first copy of a change is too short to hit by timing. `TestHQLosesItsDisksBeforeAnyCopyHasItsLastChanges` gives real agents their earlier copies back, and leaves them their plans.

Tokens, sessions and sign-outs each asked the state and the identity folder in their own way. `server.ended` now joins the two once for each state. The other replicas are still asked without a majority, and a session's
ending in the log is still told from one that only the folder knows, since only the second can leave an order to lift.

## What it costs

In one run of `kestrel lab bench commands --plants 24 --nodes 3000 --weeks 52 --rate 2`, on a busy machine, the real agent's copy was at most 534 kB on disk, sampled every 3 s.
An agent rewrites that file for each batch of entries. We have not measured it at 30,000 nodes, nor its share of a link.

After a power cut HQ opens as soon as all agents have called, and 7 s later if one is missing. Plants have no model files to give back, so after a loss of all disks
those published since the last backup must be published again. A restore over an HQ that has all of the backup changes nothing, so it no longer undoes a mistake.

## Limits that stand

- **Images with memory** cause no start, so HQ stays open, and can answer from the old state until a plant calls. Plants then diverge. No test on the replica can tell a resumed image from a pause.
- **A change that at most half of the plants have copied** is lost if HQ loses its disks and those plants are cut off while it opens. They diverge when they call, and their rollbacks and revocations then count.
  Waiting for all would stop HQ after every power cut with one link down. A new plant is the same case while exactly half know of it.
- **Three replicas, one dead and one restarted.** A and B have saved a change, A is dead, and B cannot tell its restart from an old disk. If B and C went on, the second case would lose the change.
  Plants' copies narrow that and do not end it: the change is acknowledged before any plant has it. `TestThreeReplicasWaitAfterOneDeathAndOneRestart` asserts the wait, and that a forced start ends it.
