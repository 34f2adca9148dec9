# Two machines under one name

## Problem

A spare made from a node's disk image has the node's key. With the original cut off from its agents and still serving cameras, the spare
confirmed a rollback in its name, and `rollback --wait` exited 0.

## Finding it out

Each boot has a random number, so two machines show as two boots. So does every restart, and an old boot's message can arrive after a new one's.

| Rule | Outcome |
|---|---|
| A boot is heard again after a later one | Any delayed poll is a false alarm. It is a mutant of the simulation, which fails at once |
| HQ looks for two boots whose beacons overlap | Sound, but an agent forwards only a name's latest report, and a node at rest takes a new beacon every 10 s. It would take 13 s or more, and never work in a cut plant. Kept for site agents, which report every 3 s |
| The agent tells each boot when it first heard the newest, and each repeats that in its next poll | Chosen for nodes. Each boot has then provably run after the other began. It takes one round trip, and needs only the agent's clock |

Nodes of the first release do not repeat the field, and would be answered at once for ever, so they are not sent it.

## Ending the alarm

Our first thought was to clear it when one of the two falls silent. But the fault is exactly that: the original falls silent and goes on
serving. From outside, a spare that was switched off and an original that was cut off are the same. Tracking each boot's last word instead would keep
a rollback open for a boot that can never answer, with nothing for a person to do about it.

So the finding is one bit on the machine's record, saved by HQ, and it ends with the key. A copied private key should be revoked in any case.
The price is that a false finding costs a re-enrolment, which is why detection must be a proof. Every schedule of the simulation checks that no
restart, old disk or late message is taken for a clone.

HQ saves a finding only from a report that it can date, so that an old one cannot condemn a replacement's key. At first it also ignored the flag in
undated reports, which still confirm rollbacks. On a loaded machine a test killed the leader in the quarter second before the finding was saved, and the
next leader took the spare's word. Now any flagged report proves nothing, and only a dated one is saved.

## A copy that starts late

A copy that starts only after the original has been cut off never overlaps with it in any observer's sight, and confirmed the rollback.

| Rule | Outcome |
|---|---|
| A new boot at a new address is a clone | Every change of a DHCP lease is a false alarm. Not built |
| Observers remember each boot's machine | Lost with a leader or an agent's restart, just when it is needed. Not built |
| The node notes its cards and folder beside its key, and reports a change | Chosen. The image itself carries the evidence |

This is a suspicion and no proof, since a disk may have been moved. So it raises no alarm and holds no wave. It only keeps the node from
confirming the rollback of a version that existed when the copy started, and so ends by itself with the next releases.
A copy with the same hardware addresses is still unseen. Only a key that cannot be copied, as in a TPM, would close that.
