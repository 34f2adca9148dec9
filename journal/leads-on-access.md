# The leads on access and on the pages

Models that tested release 4 left leads which they had only read, or had no time for. Another model followed each.

## Shown and fixed

- [An edited backup](bugs/edited-backup-adds-a-second-person.md), [a new start after a colleague's pause](bugs/new-start-undoes-a-colleagues-pause.md), [a revoked person's approval](bugs/revoked-sign-ons-word-counts.md), [CI's `confidence` and `max_reinspect_share`](bugs/cis-floor-replaces-the-comparison.md) and [a wrong plant's address](bugs/wrong-address-sends-labels-to-another-plant.md).
- [Guards and holds of a buried history](bugs/late-copy-loses-a-freeze.md), [more than 100 revoked tokens](bugs/token-behind-a-hundred-later-ones.md), [join tokens](bugs/diverged-plant-admits-a-revoked-join-token.md), [revocations that were only in memory](bugs/revoked-token-works-after-an-agents-restart.md) and [a key that a spare's agent had missed](bugs/spare-ends-no-key-that-its-agent-missed.md).
- [A namesake's stop order](bugs/revoked-tokens-order-passes-for-a-namesakes.md), [retired plan keys](bugs/new-machine-takes-a-retired-plan-key.md) and [what a revoked token has made](bugs/what-a-revoked-token-made-survives.md).
- A power cut just after a sign-out or rotation ended with [that after a rollback](bugs/a-power-cut-withheld-a-rollback.md): `TestASignOutAndARotationOutlastAPowerCutAtTheirAcknowledgement`.
- On the pages, [`two_people`](bugs/pages-refuse-the-first-of-two-people.md), and [freezes and the fleet's hold](bugs/steering-pages-omit-freezes-and-other-holds.md).

## Refuted

| Lead | How |
|---|---|
| In an upgrade, an HQ that has lost its disks fails to revoke, and says that it has | That took agents of release 3, which no longer run beside this one. Those of release 4 get the revocations in HQ's answer (`TestADivergedPlantIsToldOfEveryRevocation`), though its nodes do not. `machine revoke` exits 3 while HQ may lack keys (`TestAfterAPowerCutHQGoesOnWithoutAPlantAndARollbackAwaitsIt`) |
| Agents of two releases do not share their lists of keys | By reading: releases 4 and 5 use the same call |
| The approval of a fleet file never expires, and is bound to no rollout | It covers one file, until the fleet next changes (`TestAnOldApprovalOfAFleetFileCoversOnlyThatFileUntilTheFleetChanges`). Whoever starts a later rollout could have applied that file alone beforehand, unless it turns `two_people` off, which is what was approved |
| `pause` and `token vouch` compare names | Both now ask whether two authors are one person. `TestOneAccountIsOnePersonUnderAnyName` tries the second |
| The PyTorch runner gives a lone tensor also as `class_output` | By reading: the node refuses a class that is no whole number, so such a part gets no verdict. Scores of exactly 0 or 1 would pass for classes |
| A page goes on using a forgotten mapping, or ignores a saved one | Tried in a browser: `TestEveryPageThatSteersOrShowsAHeldVersionNamesItsHold` |
| Second looks on the pages | Tried in a browser: `TestControlRoomLetsAQualityEngineerLabelAndFindParts` |
| A sign-in outlasts its 12 hours | `TestSessionIsNoTokenAndEndsInTimeOrWithItsTokenOrASignOut`, without a browser |
| A row moves under the pointer | By reading: a live row has only links, to a page that names what it will do. The only live forms confirm a rollback, whose version is in the address |

## The random checks, and how each was seen to fail

| Check | Taken out | It said |
|---|---|---|
| `TestRevocationsThroughDisasters`: plant, join and admin tokens, sessions, machine keys and plan keys, through lost, old and hung disks and diverged plants | Each of the five `revocationMutants` | A connected node takes a token; a node takes a plan key again; HQ lacks a session's end; HQ lacks a key's; HQ lacks a join token's. All within the default schedules |
| `TestRevocationsHoldOnEveryMachineThroughRandomDiskFaults`, on processes, with empty, old and full disks and pauses | Nodes reading lists; HQ reading an agent's | A node answers a revoked token; HQ trusts a revoked node again |
| Chaos, which revokes plants' tokens during its storms | Machines keeping revoked tokens | An agent has not saved all that is revoked |
| `TestOnePersonNeverMakesAnUngatedVersionServeAcrossRestores`, with and without sign-on | The account's subject; the rule on shared tokens; a token counting as its maker | An ungated version serves |
| The same | The leaders' timing of the week; `two_people` from a buried history | `two_people` is off |

The first ran 1,500 schedules without a breach, and the last 500 seeds. The simulation copies the order in which agents and nodes call the rules, so only the two tests on processes cover that wiring. No disk of a plant hangs in the first of those.
