# The leads on HQ

Models that tested or read release 4 left these suspicions. Another model followed each up. Those that were new bugs are in [bugs](bugs).

## Shown, and mended by another bug's fix

Each test fails with its fix taken out, unless the row says otherwise.

| Lead | Test |
|---|---|
| A sign-out or a rotation is forgotten by replicas that restart just after it | `TestASignOutAndARotationOutlastAPowerCutAtTheirAcknowledgement` |
| A replica that has lost its log checks no model for six hours | `TestAReplicaThatHasLostItsLogChecksItsModelsOnceItHasAnother` |
| An HQ that has lost its logs and takes itself for new removes all models | `TestAnHQThatTakesItselfForNewRemovesNoModel` |
| After a rejoin, [files that the plant had rolled back](bugs/a-lost-versions-hold-was-dropped.md) are sent to it under a new name | That entry's test, and a tester's script |
| An order by a revoked token passes for its namesake's | `TestARevokedTokensOrderDoesNotPassForItsNamesakes`, which we only ran |
| No status shows a hung disk | `TestAReplicaNamesItsHungDiskAndLeavesAHistoryThatIsOver`, which we only ran |
| `rollback --to` and `--initial` take lost files | `TestNoLineIsSentToLostFiles`, which we only ran |
| [One disk acknowledges a change](bugs/one-disk-acknowledged-a-change.md) after a hang too, or after an invitation | That entry's tests hang disks. By reading, an invitation's log takes the same path |

## Refuted

**A wave stands at "about to advance" with 30,000 nodes.** We ran that benchmark for eight weeks of history on four shared cores, and logged each step at which a wave was due. All 24 waves passed, and none waited for another of HQ's changes. A week took 23 to 42 s, after three minutes of enrolment. So the first run was ended at about the point that it should have reached. A wave is decided twice, around a write, and the last wave's two decisions were up to 2.4 s apart. Status says "about to advance" meanwhile. This was on today's code, not on release 4's. A change of HQ's own that is refused at every step would still hold up all waves, but we know of none.

The run also showed that the benchmark's simulated plants never cleared their lines, which a wave now waits for. They do now.

**A stop order takes 1.07 s with two frozen replicas.** That is [the price of asking them for revocations](bugs/a-revoked-token-suspended-a-version.md), which is bounded at a second. A replica that skipped the question would obey a revoked token.

**Making most of an old set's folders again stops the newer set.** That is the manual's way to bring an old set back, and `TestOldReplicasStopOnceAPlantHasHeardANewSet` does it. One set is left running, and the stopped one keeps its data.

**A closed HQ on an old log removes newer models.** By reading, the clean-up waits until HQ is open.

**Expired certificates.** `TestCertificatesThatExpireDuringACutCostNoInspection` and `TestAClosedHQLetsAnAgentWithAnExpiredCertificateCall` cover them.

**HQ waits for ever for the plan of a release 4 agent that has none.** By reading, such an agent names no plan of its own or of a node, so it does not make its plant count as diverged, and it reports no decisions. `TestADeadAgentKeepsNoPlanFromAPlantThatHasLostItsOwn` covers one whose peer had diverged and is dead.

**Wrong clocks at HQ.** With the leader's clock ten years ahead or in 1970, rollbacks and rollouts go on, and HQ is whole again once it is set right: `TestOneReplicasWrongClockStopsNothingAndLeavesNoHarm`. `TestEpochsStillRiseAfterHQHasLeaptByAFastClock` loses a history twice, first under a fast clock. Both passed with no fix.

**Delivery over a lossy link once failed under load.** That script asserts a speed, of at most 1.35 times the wire's time, and carries each packet through a Python thread. It took 1.24 to 1.25 in three runs on three free cores, and 1.52 beside 24 busy loops, where the model still arrived and served. So load alone fails it.

## Not reproduced

**A plant's nodes once took over 100 s to stop.** In twelve stops, six labs at a time on three cores, each line's last node ended within 60.1 s, which is its minute without parts. The script waits until none of the nodes' process ids exists, and that machine gives an id again after about 140 s on average. An id of a node that had left at once may have been in use again, but we did not see that.

**A hundred rollouts at once** still have no result since the fixes. `lab products --rate 8` ran on three shared cores, where it needs seven. It ended after two minutes, on a changeover whose model the agents had yet to stock, at 2 to 6 s for each. The line judged again after 16 s.

## No fix

**A plant's backup from release 4 names no cluster,** so [a restore cannot refuse another cluster's](bugs/restore-takes-another-clusters-backup.md). Its header has only the plant and the time, and it holds no plan or certificate. A time before the cluster's founding would catch some, by comparing two machines' clocks. Refusing them all would lose data that must open. A new backup after the upgrade ends this.

## Not run

A real loss of power, and the move after a stolen replica.
