# Finding flaky tests before CI does

## The problem

A commit passed CI on our machine, and failed it on the next run, in `TestAnAgentThatMissedASecondSpareDoesNotEndIt`.
That test had passed in every run that we had made. With 368 tests on real processes, one fault in a thousand runs of each
would fail a third of all CI runs, and running the suite again, at 17 minutes a time, finds such faults too slowly.

## That test's cause

One agent reports two spares to HQ, one after the other, and saves a file in between. The test waited for the first line
in HQ's history, and then killed the agent. Nearly always the second report was out by then. With a slow sync it was not,
so HQ rightly listed two keys, and the test failed on a state that it had not meant to set up.

A sleep of one second after each report made the old test fail with the same message. The new one waits until HQ lists
the second spare alone, and passes with that sleep. It also checks at the end that no other key has come back.

## Reading every end-to-end test

A model read all of them with the code behind them, and tried each suspect with one delay in one process. Such a delay finds more than random ones do,
because a test's premise usually fails when one machine lags and the others do not.

| Test | What it took for granted | Shown by | Now |
|---|---|---|---|
| `EachModelOfALine…` | One verdict for each model. A station asks a second node after 20 ms | Stations that hedge at once | Its stations have a deadline at which they never hedge |
| `…QualityEngineerLabelAndFindParts` | The same, as "1 verdict" on a page | A loaded machine | The page must show as many as the camera got |
| `RevokedTokensStopWorking…` | An agent's reported epoch is on its disk. `awaitWhole` does not promise that | 0.9 s before each of its saves | It reads the plan from the disk before it copies that |
| `ADivergedPlantRefusesARevokedToken…` | An agent that refuses a token has saved that | The same | It waits for the file |
| `MateThatHasThePoisonousFrame…` | A sleep of 300 ms ends before one of 600 ms | 0.9 s before the second request | The test tells each model when to crash |
| `ImportedReferencesSurviveALostDisk…` | 1,500 files are 1,500 images. Some were still being written | Random delays | It waits for finished files |
| `PlantStartsOnReadOnlyDisks…` | Nothing: the product was wrong. An agent that could not store what the other had said for ever that it had just started | Random delays, and one slow disk | The refusal gives the disk's error |

These we mended from reading alone, since our delays did not make them fail:

- Several tests took a port from the kernel, closed it and used it later, MLflow after many seconds. Any listener on port 0 could take it meanwhile. They now use the lab's claimed ports.
- Five went on to a kill or cut without knowing that a replica had a token, or that machines had saved their mates' addresses, a node's key, an alarm or the time of a cut.

Wrong guesses: the tests of spares, of labels on two disks and of diverged plants hold with a slow agent. Ten tests of records, reports, windows and old folders pass with the clock
just before midnight at the end of February, though on a machine so slow that midnight came early in each. In one look at 28 running labs we saw almost no extra elections.

What remains:

- The tests of poisonous frames need a call between mates within 250 ms, and those of thawed nodes an answer within 500 ms. These are the product's own limits.
- An import costs two syncs an image on each agent. On a saturated disk, 500 images took over two minutes.
- If every sync of one agent takes 0.9 s, its ledger's upkeep takes about 4 s a round, and a node's records can fail to get in for minutes. The two tests of a plant that is put back then fail.
  We did not find out why each round syncs several times, and have not seen this with occasional delays.

## The packages' tests

A model read those that use real time, sockets or processes, and ran the largest packages with injected delays.

| Test | What it took for granted | Shown by | Now |
|---|---|---|---|
| `ForceStartWithoutAReplica…`, `RestoreWithoutAMajority…` | The leader's disk has what it has committed. The other two disks are enough for that | 0.7 s before each of the leader's writes | That replica first reboots, which copies the log |
| `WaitingReplicaShowsItsStaleState` | The same | The same | It reads the disk first |
| `AnEntryThatNoDiskTook…` | Three disks that are closed in turn fail together | Random syncs of 1.1 s | All hang until each replica has the entry in memory, and then fail |
| `ALabelFindsAPart…BeforeARestart` | A stopped node has written its records. It waits only 1 s | A writer that is 1.3 s late | It waits for the file |
| `AgentsThatAreReplacedInTurnKeepEveryRecord` | The writer keeps up with 200,000 records at once | A busy machine, and then the same delay | The agents fetch every 5,000 |
| `ASlowFrameMakesPartsLate…` | A busy runner gets 60 ms of CPU in 1.5 s | 25 busy loops on its core | The frame takes 1.5 s of CPU |
| `BytesAreResident…` | Go gives no memory back during the load | 400 MB of earlier garbage, and a pause | It gives that back first |
| `ASlowFrameDoesNotReachTheLastNode…` | A probe is answered in 125 ms | Pauses of the process | It and three like it run in virtual time |

Random delays found little: HQ's and the ledger's tests passed with one sync in 25 late by 0.9 s, and with one call in 25 late by up to 1.1 s.
Our first new test of the entry that no disk took was flaky itself: a leader sends nothing more to a follower whose first acknowledgement hangs.

Wrong guesses: the 13 properties with random seeds held for 2,000 to 10,000 cases each. Of 73 packages that started just before a Friday's midnight
at a month's end, none failed for the date. Two tests failed there only because files and Mosquitto kept the true time.

What remains:

- With 0.7 s on every write of one of two survivors, an election and a commit can outlast a request's 10 s. `RollbackOutlivesTheLeader` and `LateCopiesOfARequest…` then fail.
  With a leader that stalls about once a second, so does `ARepeatedPublish…`.
- Several ledger tests send labels once. `ASenderCanHaveEachRefusedLabelNamed` got a 503 on a saturated disk with injected delays on top.
- `OnlyTheRestCrossesTheLinkAfterBothAgentsDie` once failed in its first publish, when each replica had lost both others. A stream is dropped after 2 s of silence,
  and its pings wait for no disk. We guess that the lab's network process stood still, and have not reproduced it.

## The short chaos run on two cores

On two cores, beside five other labs, `TestShortChaosRunKeepsEveryPromise` broke no promise, but did not converge in
3 minutes. HQ's followers lost their leader every few seconds, 10,286 parts were late, and the operators raised the epoch
faster than the agents reported it. Alone on the same cores it passed, and used 108 s of CPU in 107 s. The suite allows a
lab a third of a core. So on a machine of under eight cores this lab now runs alone, with the same seed, faults and
limits. That starvation was the whole cause is inferred from the logs, and not proven.

Since [followers bear a late leader](bugs/a-late-leader-was-deposed-at-each-stall.md), it runs beside the others again. It passed its one
run on two cores beside 24 other tests, in 190 s. We did not repeat that run without the fix.

The slow agent has since been [explained and fixed](bugs/held-labels-starve-records.md).

## Two tests that were wrong

`TestControlRoomShowsAViewerAllAndLetsThemChangeNothing` failed once on a busy machine, where the line had passed a thousand parts before the page opened. The page rightly said 1,036, and the test wanted 1036.

The mutant "starts wait for the earlier waves' nodes" patched a line that only words a cause, already in release 4. It counted as caught because seed 332 broke a promise without any mutant, and survived once that bug was fixed.
It now patches the rule, and seed 164 catches it. A mutant's breach proves its rule only if the unchanged code passes that seed.

## The tests of the split line

A model that had not written 121f9cbf read its changes to the tests, and ran none. They ask less, and say so: [the fix was undone](bugs/line-in-maintenance-serves-untried.md). `TestTheDefaultWavesSplitNoLineWhoseSecondSlotIsInMaintenance` kept its fleet, its faults and its main check, as an expected failure. It lost two checks that a fix needs again: that the rollout ends, and that the line follows once its node is back. The test of a plant's only line was deleted with the hold that it asked for, though it also guarded against HQ refusing that rollout. The new test in its place guards the other regression. The stated cause fits the removed code, which took every such line out of the required ones.


## The short chaos run beside the whole suite

CI refused a hand-in because `TestShortChaosRunKeepsEveryPromise` did not converge in 3 minutes after its storm. No promise was broken.
The fleet counts as whole at an instant when all six agents and 19 nodes are current, and the operators go on shipping three model names and revoking tokens meanwhile. So it needs the fleet to be faster than they are.

We suspected a stuck agent or a spinning process first. A build that logged every look for 170 s, under the race detector, showed neither:

| Cores for each lab | Looks at which the fleet was whole | Longest gap | Most frequent reason |
|---|---|---|---|
| 7 | 146 of 717 | 31 s | An agent has yet to report the newest epoch |
| 2.3 (three labs) | 0 of 273 | All the time | The same, which is CI's message. The agents' epochs kept rising, one to eight behind |

The lab used 5.8 cores, spread over its 32 processes, while the suite allows a lab one. In CI it ran beside fifteen other labs and 32 package tests. CI's log has only the last look, so that starvation was its whole cause is inferred.
The test is unchanged. It now has a stage to itself, and the other end-to-end tests wait for the packages'.

## The queue's second looks

`TestLabWorksThroughTheQueueAndIsAskedForSecondLooks` failed once in a full run. It called the queue's first ten parts defective, and waited in vain for a second look.

The test was wrong. Only a defect that a version passed gets a second look. The test took the ten as soon as there were ten, and took it for granted that the versions disagreed on one.
Ids and defects are random, and two in three wanted parts are rejects of both. So if the agent has just ten, none is a disagreement about once in 70 times. Usually it has a second batch of records by then.

We suspected the product first, since two fixes had just touched labels and the ledger. In 40 labs we counted the disagreements among those ten with `plant find`. There were from 1 to 10, and every time exactly as many second looks.
With first parts that both versions reject, the old test failed with the same message, and the new one passed. The failed run's log does not show its ten parts, so for that run the cause is inferred.

The test now waits until `plant find` shows a disagreement on top of the queue, and then asks all that it asked before.
`TestControlRoomLetsAQualityEngineerLabelAndFindParts` took the same for granted of the queue's second part, and waits in the same way. We have not seen it fail for that.

## The corrected checks of the random commands

A model that had not written them found the corrections right. The old and new checks caught the same four of its five mutants. It read one looseness, which is left: a deleted version that a line could once spare also passes later as that line's candidate.

## A restore that took slow replicas for absent ones

`TestAnHQThatHasLostChangesReplacesNoBackup` failed once on starved cores: the restore had "no answer from hq/2 and hq/3". A restore asks silent replicas again, and knew silence by the 2 s that it lasts.
But a replica first calls back to check its caller, and refuses if that takes 1 s. So slowness came back as a quick refusal, and the restore gave up. It now asks again after either.
Eight runs on two cores did not show it. `TestSeedAsksAgainIfAReplicaWasTooSlowToCallBack` gives the same message without the fix; that this was the failed run's cause is inferred.

## A correction that was sent too early

`TestARestoreDisputesNoCorrectionThatTheOtherAgentTakesMeanwhile` timed out once on a quiet machine. It sends a further correction to one agent, and had not waited for that agent to copy the restored label.
A correction replaces only the labels that its agent has, so the dispute rightly stayed. It passed 44 runs as it was. With each copying delayed by 2 s it hung in one of six, and with the wait in none. That this was the failed run's cause is inferred.

## A part that no node has

In two runs on 16 cores, with 16 labs at once, one browser test each failed the check for hung nodes. Both nodes of one line owed parts while they answered other calls, and neither had a part in hand.
So the parts seem to have been held up in the test's own process, by that line's station. We found no cause, and left the check as it is. The next such failure logs the stations' stacks.

## A full disk, and a part that rang the alarm

Builds in many checkouts had filled the disk with 70 GB of Go's cache. An agent then refused reference images, as it should, and a node stored no further model, probably for the same reason.
In that run `TestTheWaiverOfALaterWave…` also got its hold before the first wave had passed. While it waits, it repeats a part that the candidate passes, and by reading, that rings the alarm if the baseline happens to reject it. It now repeats only an unmarked pass. We did not reproduce that failure.

## Mutants that the schedules miss

New draws in the simulation shift every seed. Two mutants then ran for over ten minutes without a breach: one that reads the answer to a dropped poll, and one by which a fleet file touches no plant. Each now has a direct test, which shows that the rule is kept, but no longer that the fleet needs it.
A third, "a freeze keeps no node behind its line", seems to be caught only at a seed that also fails without it. It needs a scenario of its own.
