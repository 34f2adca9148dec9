# The bugs of release 5

This lists the 179 bugs that were known in release 4 (commit 6044be8e), and every entry that was written since. Models took each state from the entries, the files on leads, [the known issues](../docs/known-issues.md) and [the limits](../docs/limits.md).

| State | Means | Rank 1 | Rank 2 | Rank 3 | Found since | All |
|---|---|---|---|---|---|---|
| fixed | The entry admits no case that is left, once all machines run this release | 68 | 25 | 46 | 206 | 345 |
| narrowed | The fault can still show in the case that the row names | 14 | 7 | 8 | 25 | 54 |
| refuted | It is no bug of this release | 1 | 1 | 1 | 1 | 4 |
| limit | The journal argues that no fix is possible | 0 | 0 | 1 | 1 | 2 |
| open | It is not fixed | 0 | 1 | 6 | 15 | 22 |
| All | | 83 | 34 | 62 | 248 | 427 |

Rank 1 is lost data, a wrong answer or wrongful access. Rank 2 is something that stops or hangs, and rank 3 is the rest.

## Known in release 4

### The gate

| Bug | Rank | Entry | State |
|---|---|---|---|
| gate 1 | 1 | [One line's `--initial` switched off every plant's alarms](bugs/initial-version-switches-the-alarms-off.md) | fixed |
| gate 2 | 1 | [The next version's shadow ended the watch on the promoted one](bugs/next-shadow-ends-the-watch.md) | fixed |
| gate 3 | 1 | [A waived shadow wave disarmed the disagreement alarm](bugs/waived-shadow-disarms-the-tripwire.md) | fixed |
| gate 4 | 1 | [A late line took a version that rejected every part](bugs/late-line-ignores-the-files-limits.md) | fixed |
| gate 5 | 1 | [Skipped plants' labels withdrew a version just after its promotion](bugs/skipped-plants-withdraw-the-promoted-version.md) | fixed |
| gate 6 | 1 | [Without second looks, a version that was blind to a class was promoted](bugs/class-blind-version-hides-in-wrong-labels.md) | fixed |
| gate 7 | 1 | [A plant that skipped one version withdrew the next everywhere](bugs/skipped-plant-withdraws-the-next-version.md) | fixed |
| gate 8 | 1 | [Lines served a version with no evidence of their own](bugs/line-without-a-shadow-serves-untried.md) | fixed |
| rollouts 1 | 1 | [`rollback --to` gave a line the version that was held there](bugs/rollback-to-passes-over-a-hold.md) | fixed |
| rollouts 2 | 1 | [A held, uncompared version switched off the next one's gate](bugs/uncompared-version-waives-the-next-gate.md) | fixed |
| rollouts 3 | 1 | [A cleared doubt outlasted master images that proved the loss](bugs/cleared-doubt-covers-a-proven-loss.md) | fixed |
| rollouts 4 | 1 | [Tuning one line brought a plant the weights and threshold that it had rolled back](bugs/tuning-returns-what-a-plant-rolled-back.md) | fixed |
| rollouts 5 | 1 | [Rolling back the baseline of a held version put the held one in service](bugs/rollback-of-a-held-versions-baseline.md) | fixed |
| rollouts 6 | 1 | [A waiver covered a hold that came after it](bugs/waiver-covers-a-later-hold.md) | fixed |
| check 1 | 1 | [A cut-off plant's holds were lost behind 16 later decisions](bugs/holds-are-lost-behind-later-decisions.md) | fixed |
| check 4 | 1 | [A line's overload cancelled a version that was as fast as the old one](bugs/overload-cancels-an-equal-version.md) | narrowed: [a node on which the old version never judged](../docs/limits.md#nodes-and-lines) |
| pages 1 | 1 | ["Waive the gate" lifted a hold that its page did not name](bugs/waiver-lifts-an-unseen-hold.md) | fixed |
| admitted 14, check 2 | 1 | [`quality` lost a cancelled rollout's labels with HQ's leader](bugs/quality-forgets-a-cancelled-rollout.md); [`quality` lacked the labels that had caused a rollback](bugs/quality-lacks-the-last-labels.md) | narrowed: a cut of over a week, or agents that stay down for an hour (a limit) |
| gate 9 | 2 | [A skipped canary's labels went on blocking its rollout](bugs/skipped-canary-blocks-the-rollout.md) | fixed |
| gate 10 | 2 | [An excused line or plant still held its wave](bugs/excused-line-or-plant-holds-its-wave.md) | fixed |
| rollouts 7 | 2 | [Excusing the dead node that ran a line's shadow hung the rollout](bugs/excused-shadow-node-hangs-the-rollout.md) | fixed |
| rollouts 8 | 2 | [A skip before the product ran hung the rollout](bugs/skip-before-the-product-runs-hangs-the-rollout.md) | fixed |
| rollouts 9 | 2 | [An excused line or plant still held its wave](bugs/excused-line-or-plant-holds-its-wave.md) | fixed |
| rollouts 10 | 2 | [A skipped plant that sent no labels could never get the version](bugs/skipped-plant-without-labels-never-gets-the-version.md) | narrowed: a version that is tuned for that plant alone (a limit) |
| admitted 21 | 2 | [A wave said "about to advance" when its benchmark was ended](bugs/wave-stood-at-about-to-advance.md) | refuted: on this release's code |
| gate 11 | 3 | [A wave waited for the window of a plant that it no longer changed](bugs/wave-waits-for-a-skipped-lines-window.md) | fixed |
| gate 12 | 3 | [Time under a hold counted as a serving wave's soak](bugs/time-under-a-hold-counts-as-soak.md) | fixed |
| rollouts 11 | 3 | [A repeated emergency start sent the fleet back](bugs/repeated-start-sends-the-fleet-back.md) | fixed |
| rollouts 12 | 3 | [An emergency start for a line that had missed the promotion did nothing](bugs/emergency-for-a-late-line-does-nothing.md) | fixed |
| rollouts 13 | 3 | [Marks stayed capped after the rollback of an uncompared baseline](bugs/marks-stay-capped-after-an-uncompared-baseline.md) | fixed |
| admitted 25 | 3 | [A line's lift held its whole plant](bugs/lines-lift-holds-its-plant.md) | fixed |
| admitted 26 | 3 | [Second verdicts delay the gate by a minute](bugs/second-verdicts-delay-the-gate.md) | open: the exact fix is untried |
| admitted 27 | 3 | [Lines served a version with no evidence of their own](bugs/line-without-a-shadow-serves-untried.md) | fixed |
| admitted 28 | 3 | [A version that loses eight points on one line is promoted there](bugs/eight-points-on-one-line-are-promoted.md) | open: a fix that was tried brings the last line in 687 minutes, not 152 |
| admitted 29 | 3 | [The gate misses four of its own targets](bugs/gate-misses-its-targets.md) | open: three are still missed, and the fourth is a limit |
| admitted 30 | 3 | [An agent that was put back from an image showed HQ single labels](bugs/agent-from-an-image-shows-single-labels.md) | narrowed: no running node remembers the later totals (a known issue) |
| admitted 31 | 3 | [Agents that could not hear each other showed HQ single labels](bugs/agents-that-are-apart-show-single-labels.md) | narrowed: the other dies before this one hears of it (a known issue) |
| admitted 33 | 3 | [`rollback --to` exited 0 although lines did not get that version](bugs/rollback-to-exits-0.md) | fixed |
| admitted 34 | 3 | [The next rollout makes a line mark up to 2 s of sound verdicts](bugs/next-rollout-marks-sound-verdicts.md) | open: one fix failed |

### Lines

| Bug | Rank | Entry | State |
|---|---|---|---|
| lines 2 | 1 | [A node on an empty disk returned to a lifted version alone](bugs/an-empty-node-returns-to-a-lifted-version.md) | fixed |
| clients 1 | 1 | [A defect of a new class was passed by the old version](bugs/a-new-class-is-passed-by-the-old-version.md) | fixed |
| clients 2 | 1 | [A fallback passed the frames that had ended its successor](bugs/a-fallback-passes-the-frames-that-ended-its-successor.md) | fixed |
| clients 3 | 1 | [A threshold above a clamped score passed everything](bugs/threshold-above-a-clamped-score.md) | narrowed: bounds that no check sees |
| clients 7 | 1 | [Frames too small for the crop were passed by the old version](bugs/a-small-frame-is-passed-by-the-old-version.md) | fixed |
| clients 8 | 1 | [`index` on a segmentation map passed everything](bugs/index-on-a-map.md) | narrowed: a small map under protocol 1 |
| clients 12 | 1 | [The former product's model stood in unmarked](bugs/the-former-products-model-stands-in-unmarked.md) | fixed |
| clients 15 | 1 | [A JPEG that ended between two scans was judged](bugs/jpeg-without-its-last-scans.md) | fixed |
| clients 16 | 1 | [A lost region hid behind another camera's size](bugs/lost-region-behind-another-cameras-size.md) | fixed |
| access 9 | 1 | [A flat output was folded onto fewer classes](bugs/flat-output-folded-onto-fewer-classes.md) | fixed |
| access 10 | 1 | [A second softmax passed everything, unless the file was ONNX](bugs/second-softmax-in-another-runner.md) | fixed |
| access 11 | 1 | [A PyTorch model that learned from parts went blind](bugs/model-that-learns-from-parts.md) | fixed |
| check 5 | 1 | [A rollback's target served under an earlier epoch](bugs/a-rollbacks-target-serves-under-an-earlier-epoch.md) | fixed: its second half is [refuted](leads-on-the-lines.md#refuted) |
| admitted 1 | 1 | [A node on an old disk passed parts with a withdrawn version](bugs/an-old-disk-passes-unmarked.md) | narrowed: it marks, but its epoch still falls |
| admitted 6 | 1 | [A lost region went unmarked without `crop` or `frame`](bugs/lost-region-without-a-crop.md) | narrowed: first frames, and sizes that vary |
| admitted 7 | 1 | [A node that disagreed with its peers passed defects unmarked](bugs/an-outvoted-node-passes-unmarked.md) | fixed |
| admitted 13 | 1 | [A runner without numbers could give a part another's verdict](bugs/unnumbered-runner-reads-ahead.md) | narrowed: a runner that reads ahead only later |
| lines 3 | 2 | [A short fault left a node on the old version for 17 hours](bugs/a-short-fault-rests-a-version-for-hours.md) | fixed |
| lines 4 | 2 | [A rollback between trays unloaded a product on every node](bugs/a-rollback-between-trays-unloads-every-node.md) | narrowed: [before a product's first return, or after a long gap](../docs/limits.md#nodes-and-lines) |
| lines 5 | 2 | [Restarting all nodes between trays stopped a product](bugs/a-restart-between-trays-stops-a-product.md) | fixed |
| lines 6 | 2 | [A refused announcement unloaded the running products](bugs/an-announcement-unloads-running-products.md) | fixed |
| lines 7 | 2 | [A candidate never loaded on a line that mixed trays](bugs/a-candidate-never-loads-between-trays.md) | fixed |
| lines 8 | 2 | [A changeover waited for another name's candidate](bugs/a-changeover-waits-for-a-candidates-load.md) | fixed |
| lines 9 | 2 | [One name's hung load stopped the other camera](bugs/a-hung-load-stops-the-other-camera.md) | fixed |
| lines 10 | 2 | [A line's last node quit at a changeover](bugs/the-last-node-quits-at-a-changeover.md) | fixed |
| lines 11 | 2 | [A fleet file with fewer slots stopped a camera](bugs/fewer-slots-stop-a-camera.md) | fixed |
| lines 12 | 2 | [A changeover left a line on two versions](bugs/a-changeover-splits-a-line.md) | fixed |
| lines 13 | 2 | [A rollback in a freeze left a line on two versions](bugs/a-rollback-in-a-freeze-splits-a-line.md) | fixed |
| lines 14 | 2 | [A retired node dropped a camera before its turn](bugs/a-retired-node-drops-a-camera.md) | fixed |
| check 3 | 2 | [A slow candidate left half of its line's parts unjudged](bugs/a-slow-candidate-leaves-parts-unjudged.md) | narrowed: [it takes a second or two to tell from a stutter](../docs/limits.md#nodes-and-lines) |
| admitted 16 | 2 | [Large labs stall more on a shared disk than in memory](bugs/large-labs-stall-on-a-shared-disk.md) | open: no verdict was found to wait for a disk, and the cause is only inferred |
| admitted 17 | 2 | [A fallback that killed its machine took both nodes of a line](bugs/a-deadly-fallback-takes-both-nodes.md) | fixed: it costs [a limit](../docs/limits.md#nodes-and-lines) |
| lines 15 | 3 | [A model that did not fit blocked other names' downloads](bugs/a-large-model-blocks-other-downloads.md) | fixed |
| lines 17 | 3 | [An empty agent in a cut-off plant copied no parked name](bugs/an-empty-agent-copies-no-parked-name.md) | fixed |
| admitted 23 | 3 | [A relay that was held up made a starting plant flood itself](bugs/held-up-relay-floods-a-cold-start.md) | fixed: the cause is inferred, and no start was timed again |
| admitted 24 | 3 | [Agents that did not hear each other both fetched a model](bugs/agents-that-are-apart-fetch-twice.md) | narrowed: a plant that is split in two |
| admitted 32 | 3 | [Nodes of release 3 ignore the hold of a promoted version](bugs/release-3-nodes-ignore-holds.md) | refuted: by [the changelog](../CHANGELOG.md), release 3 cannot run beside this one |
| admitted 38 | 3 | [Large frames and large fleets miss their targets](bugs/targets-of-speed-are-missed.md) | open: nothing was tried |

### HQ

| Bug | Rank | Entry | State |
|---|---|---|---|
| hq 1 | 1 | [HQ acknowledged a change that only one disk had](bugs/one-disk-acknowledged-a-change.md) | fixed |
| hq 2 | 1 | [An acknowledged rollback never reached a plant after a power cut](bugs/a-power-cut-withheld-a-rollback.md) | fixed |
| hq 4 | 1 | [A publish counted copies that were damaged or missing](bugs/a-publish-counted-a-bad-copy.md) | fixed |
| hq 5 | 1 | [A publish counted a copy whose sync had failed](bugs/a-copy-whose-sync-failed-counted.md) | fixed |
| hq 9 | 1 | [A publish counted copies that were damaged or missing](bugs/a-publish-counted-a-bad-copy.md) | fixed |
| admitted 2 | 1 | [An empty HQ went on shipping a version that was rolled back](bugs/an-empty-hq-shipped-a-rolled-back-version.md) | fixed |
| admitted 3 | 1 | [HQ gave one epoch to two acknowledged changes](bugs/one-epoch-for-two-changes.md) | fixed |
| admitted 12 | 1 | [Old replicas that were left running made a second HQ](bugs/old-replicas-made-a-second-hq.md) | narrowed: an old set that hears nobody runs on (a limit) |
| hq 10 | 2 | [Commands sent lines to a version whose files HQ had lost](bugs/lines-were-sent-to-lost-files.md) | fixed |
| hq 11 | 2 | [With one replica dead, a moment of a full disk stopped HQ for good](bugs/a-moment-of-a-full-disk-stopped-hq.md) | fixed |
| hq 12 | 2 | [A leader on a hung disk stopped every publish](bugs/a-hung-leader-stopped-publishes.md) | fixed |
| hq 13 | 2 | [A closed HQ and agents with expired certificates waited for each other](bugs/closed-hq-and-expired-agents.md) | fixed |
| operator 8 | 2 | [Commands sent lines to a version whose files HQ had lost](bugs/lines-were-sent-to-lost-files.md) | narrowed: a restart before the download ends (a known issue) |
| admitted 19 | 2 | [A leader that was only late was deposed at each stall](bugs/a-late-leader-was-deposed-at-each-stall.md); [An election began again several times on a slow disk](bugs/elections-restarted-on-a-slow-disk.md) | narrowed: a stall of seconds still causes an election, which breaks no promise |
| admitted 20 | 2 | [A plant diverged if HQ lost its disks just after a change](bugs/a-plan-outran-its-entries.md) | narrowed: an agent that is still fetching a whole copy (a limit) |
| hq 14 | 3 | [A hung disk held up stop orders](bugs/a-hung-disk-held-up-stop-orders.md) | fixed |
| hq 15 | 3 | [A hung disk held up stop orders](bugs/a-hung-disk-held-up-stop-orders.md) | fixed |
| hq 16 | 3 | [A repeated `force-start` opened HQ without its plants](bugs/a-repeated-force-start-opened-hq.md) | fixed |
| hq 18 | 3 | [One damaged replica failed `model get` and `hq backup`](bugs/damage-broke-off-a-download.md) | fixed |
| hq 19 | 3 | [One bad bit in its list of revocations kept a replica from starting](bugs/a-damaged-list-stopped-a-replica.md) | fixed |
| hq 20 | 3 | [A freeze and `two_people` were lost if their plant called late](bugs/late-copy-loses-a-freeze.md) | fixed |
| operator 11 | 3 | [`hq verify` and `doctor` passed a folder with which no replica starts](bugs/checks-passed-a-replica-that-cannot-start.md) | fixed |
| admitted 35 | 3 | [`hq restore --replace` dropped confirmed versions, tokens and webhooks](bugs/a-restore-dropped-versions-and-tokens.md) | narrowed: a token or webhook whose name clashes is dropped, and the answer says so |

### Records

| Bug | Rank | Entry | State |
|---|---|---|---|
| records 1 | 1 | [A trace hid a withdrawn version's gap on a line with two model names](bugs/trace-hides-passes-beside-another-model.md) | fixed |
| records 2, operator 5 | 1 | [A backup exited 0 without the images that only the other agent had](bugs/backup-lacks-the-other-agents-images.md) | fixed |
| records 3, operator 4 | 1 | [A backup copied damage and exited 0](bugs/backup-copies-damage.md) | fixed |
| records 4 | 1 | [A restore did not repair references, and the agent then deleted their images](bugs/restore-does-not-repair-references.md) | fixed |
| records 5 | 1 | [A restore removed references that had been imported since the loss](bugs/restore-removes-later-imports.md) | fixed |
| records 6 | 1 | [`plant find` exited 0 with an outdated label while the other agent was off](bugs/find-hides-a-silent-agents-labels.md) | fixed |
| records 7 | 1 | [A withdrawn version's passes stayed on one disk](bugs/held-passes-stay-on-one-disk.md) | fixed |
| records 8 | 1 | [A trace took the account of the agent whose clock was wrong](bugs/trace-believes-the-wrong-clock.md) | fixed |
| records 9 | 1 | [`plant records` skipped damaged records and exited 0](bugs/feed-skips-damaged-records.md) | fixed |
| records 10 | 1 | [After a restore the list of references was empty and exited 0](bugs/list-is-empty-after-a-restore.md) | fixed |
| records 11 | 1 | [A trace exited 0 without a whole start of a node on a read-only disk](bugs/trace-forgets-a-read-only-start.md) | narrowed: a start that no disk takes (a limit) |
| records 12 | 1 | [A confirmed correction of a reference was lost with one disk](bugs/late-correction-is-lost-with-one-disk.md) | fixed |
| clients 9 | 1 | [A label file's row numbers were taken for part ids](bugs/row-numbers-are-taken-for-parts.md) | narrowed: ids that look like words (a limit) |
| clients 13 | 1 | [A new agent taught the nodes to pass black frames](bugs/new-agent-teaches-nodes-to-pass-black-frames.md) | fixed |
| clients 14 | 1 | [A failed challenge was recorded as passed, on an earlier run's verdict](bugs/challenge-ignores-a-silent-node.md) | fixed |
| pages 4 | 1 | [A defect's label that counted for no model got a green "Saved"](bugs/defect-of-no-model-is-saved-in-silence.md) | narrowed: a label ahead of the second model's verdict (a limit) |
| admitted 4 | 1 | [A node that was stopped in good order lost its last records on a slow disk](bugs/orderly-stop-loses-records-on-a-slow-disk.md) | narrowed: a frozen disk and no agent for a minute (a limit; traces name the gap) |
| admitted 8 | 1 | [A cut-off plant that was put back from images gave a whole trace](bugs/cut-off-trace-is-whole-after-images.md) | narrowed: a lost start that HQ never heard of |
| admitted 9 | 1 | [An acknowledged label never counted if it came while its node was down](bugs/label-before-its-node-never-counts.md) | narrowed: a run that no agent heard |
| operator 9 | 2 | [A plant that went on with one agent took no more rollouts](bugs/revoked-agent-is-awaited.md) | fixed |
| admitted 15 | 2 | [A plant took no new version once one agent was dead and the other had restarted](bugs/lone-restart-stops-rollouts.md) | fixed |
| admitted 18 | 2 | [A plant that counted all its records again stopped no bad version](bugs/rebuild-leaves-the-gate-blind.md) | narrowed: its waves wait, and HQ gets no counts (a known issue) |
| records 13 | 3 | [An export or backup replaced a file that appeared while it ran](bugs/export-replaces-a-file.md) | fixed |
| clients 18 | 3 | [A new agent called a line with a failed challenge `ok`](bugs/new-agent-ends-a-lines-alarm.md) | fixed |
| regressions 1 | 3 | [A first tray through four cameras counts three times over](bugs/first-tray-counts-three-times.md) | limit: [a counter leaves the same records](binding-labels.md#what-stays-impossible) |
| regressions 2 | 3 | [A plain label file was refused for its column of notes](bugs/notes-refuse-a-plain-label-file.md) | fixed |
| admitted 22 | 3 | [A challenge passed although the bad part's last run was missed](bugs/challenge-takes-two-runs-for-two-cameras.md) | fixed |
| admitted 37 | 3 | [A node with a stalled disk dropped records after 256 KiB](bugs/stalled-disk-drops-records.md) | narrowed: beyond 8 MiB (a limit; traces name the gap) |

### Access

| Bug | Rank | Entry | State |
|---|---|---|---|
| access 1 | 1 | [One person shipped an ungated version with a token and a sign-on](bugs/token-publishes-and-sign-on-ships.md) | fixed |
| access 2 | 1 | [One account was two people once it edited its address](bugs/edited-address-is-a-second-person.md) | fixed |
| access 3 | 1 | [One person took CI's version past its gate](bugs/cis-version-passes-its-gate-through-initial.md) | fixed |
| access 4 | 1 | [A revoked sign-on's approval still counted](bugs/revoked-sign-ons-word-counts.md) | fixed |
| access 5 | 1 | [An address without `email_verified` passed for a colleague's](bugs/address-without-a-verified-claim.md) | fixed |
| access 7 | 1 | [CI's own floor replaced the comparison, with no approval](bugs/cis-floor-replaces-the-comparison.md) | fixed |
| hq 3 | 1 | [A replica on a hung or full disk served a revoked agent](bugs/a-replica-served-a-revoked-agent.md) | fixed |
| hq 6 | 1 | [A revoked token suspended a version through a replica that lagged](bugs/a-revoked-token-suspended-a-version.md) | fixed |
| hq 7 | 1 | [A replica on a hung or full disk served a revoked agent](bugs/a-replica-served-a-revoked-agent.md) | fixed |
| hq 8 | 1 | [A diverged plant kept a revoked token behind 100 later ones](bugs/token-behind-a-hundred-later-ones.md) | fixed |
| operator 1 | 1 | [A diverged plant's nodes obeyed a revoked agent](bugs/diverged-plants-nodes-obey-a-revoked-agent.md) | fixed |
| operator 2 | 1 | [A revoked admin token worked again after a restore](bugs/hqs-revocation-is-only-in-a-plan.md) | fixed |
| operator 3 | 1 | [A revoked token founded HQ anew in its first week](bugs/a-revoked-token-founded-hq-anew.md) | fixed |
| operator 6 | 1 | [A diverged plant admitted a spare with a revoked join token](bugs/diverged-plant-admits-a-revoked-join-token.md) | fixed |
| operator 7 | 1 | [A revoked node returned as its own spare](bugs/revoked-node-returns-as-its-own-spare.md) | fixed |
| lines 1 | 1 | [A node that had to stay on a withdrawn version took revoked tokens](bugs/stuck-node-takes-revoked-tokens.md) | fixed |
| admitted 5 | 1 | [A revoked token worked again after an agent's restart](bugs/revoked-token-works-after-an-agents-restart.md) | fixed |
| admitted 10 | 1 | [In an upgrade, an HQ that had lost its disks failed to revoke](bugs/revocation-in-an-upgrade-reaches-nobody.md) | refuted: it needs agents of release 3 |
| admitted 11 | 1 | [A spare left the old key standing if its agent had not seen that](bugs/spare-ends-no-key-that-its-agent-missed.md) | fixed |
| access 6 | 3 | [A token that counts as nobody changed the fleet](bugs/token-of-nobody-changes-the-fleet.md) | fixed |
| access 8 | 3 | [CI put new files on every line at once](bugs/ci-puts-new-files-on-every-line.md) | fixed |
| hq 17 | 3 | [A repeated call left a new request under `two_people`](bugs/repeat-asks-a-second-time.md) | fixed |
| operator 10 | 3 | [`plant replace-node` exited 0 and freed no name](bugs/replace-node-takes-any-order-for-a-repeat.md) | fixed |
| lines 16 | 3 | [A node that had to stay on a withdrawn version went on storing images](bugs/stuck-node-keeps-storing-images.md) | fixed |

### Pages and connectors

| Bug | Rank | Entry | State |
|---|---|---|---|
| pages 2 | 1 | [A held version was offered for approval with no word of the hold](bugs/held-version-is-offered-for-approval.md) | fixed |
| pages 5 | 1 | [A plant's page was green under a hold](bugs/plants-page-is-green-under-a-hold.md) | fixed |
| pages 3 | 2 | [The Roll back page left out versions that were not loaded](bugs/roll-back-page-lacks-parked-versions.md) | fixed |
| clients 4 | 2 | [One large message ended a line's verdicts over MQTT](bugs/large-message-ends-a-lines-verdicts.md) | fixed |
| pages 6 | 3 | [A plant's pages and its tile omitted holds and alarms](bugs/plants-pages-and-tiles-omit-holds.md); [A held version was offered for approval with no word of the hold](bugs/held-version-is-offered-for-approval.md) | fixed |
| pages 7 | 3 | [A plant's pages did not say what its lines ran](bugs/pages-do-not-name-products.md) | fixed |
| pages 8 | 3 | [A rollback's preview promised what did not happen](bugs/rollback-preview-is-untrue.md) | narrowed: a changeover after the last report (a limit) |
| pages 9 | 3 | [A plant's pages did not say what its lines ran](bugs/pages-do-not-name-products.md) | fixed |
| pages 10 | 3 | [A cut-off plant's alarm vanished when HQ's leader changed](bugs/alarm-vanishes-at-an-election.md) | fixed |
| pages 11 | 3 | [A plant's pages and its tile omitted holds and alarms](bugs/plants-pages-and-tiles-omit-holds.md) | fixed |
| pages 12 | 3 | [A rollback's report contradicted its chart](bugs/report-contradicts-its-chart.md) | fixed |
| pages 13 | 3 | [Pages gave untrue advice](bugs/pages-give-untrue-advice.md) | fixed |
| pages 14 | 3 | [A plant's pages did not say what its lines ran](bugs/pages-do-not-name-products.md) | fixed |
| pages 15 | 3 | [The history found nothing for a date as its page prints it](bugs/history-misses-a-printed-date.md) | fixed |
| clients 5 | 3 | [A restarted agent published the end of an alarm that stood](bugs/restarted-agent-ends-a-standing-alarm.md) | fixed |
| clients 6 | 3 | [A second model's alarm on a line sent no webhook](bugs/second-models-alarm-sends-no-webhook.md) | fixed |
| clients 10 | 3 | [`@latest` published an archived version](bugs/mlflow-alias-latest.md) | fixed |
| clients 11 | 3 | [Webhooks ignored a date in Retry-After](bugs/webhooks-ignore-a-date-in-retry-after.md) | fixed |
| clients 17 | 3 | [No model came from an MLflow with `--static-prefix`](bugs/mlflow-static-prefix.md) | fixed |
| clients 19 | 3 | [A registry with TLS on loopback could not be used](bugs/registry-with-tls-on-loopback.md) | fixed |
| clients 20 | 3 | [`model tune --on` erased a line's thresholds by class](bugs/tuning-a-line-erases-thresholds-by-class.md) | fixed |
| admitted 36 | 3 | [An event that its receiver rejected was dropped](bugs/rejected-webhook-is-dropped.md) | narrowed: later events overtake it (a limit) |

### Tests

| Bug | Rank | Entry | State |
|---|---|---|---|
| admitted 39 | 3 | [Fault tests were eased where the system should have been mended](bugs/fault-tests-were-eased.md) | fixed |
| admitted 40 | 3 | [Checking the promises again](checking-the-promises-again.md) | open: the check has not passed since the fixes |
| admitted 41 | 3 | [Release 4 had no archive of its stored data](bugs/release-4-has-no-archive.md) | fixed |
| admitted 42 | 3 | Tests for known issues: no entry | narrowed: [some still have none](../docs/known-issues.md#without-a-test) |
| admitted 43 | 3 | [No test lost an unsynced write](bugs/power-loss-was-untested.md) | fixed |

## Found since

These are all other entries that came after commit 6044be8e. Some are of release 4, and some came from this release's fixes. Their entries give no rank. Bugs with no file of their own come last.

| Entry | State |
|---|---|
| [A backup left out a damaged master image and exited 0](bugs/backup-omits-a-damaged-image.md) | narrowed: it still exits 0 without a collected image that no agent has, as [the manual](../docs/records.md#backups) says |
| [A camera far down the belt is marked until the line is accepted](bugs/downstream-camera-is-marked.md) | limit: [it looks like a lost region](../docs/limits.md#cameras-models-and-runners) |
| [A camera was marked for ever if its node learned after its peer](bugs/later-camera-is-marked-for-ever.md) | fixed |
| [A camera whose region had the model's own size lost it unnoticed](bugs/region-of-the-models-size-is-lost-unseen.md) | fixed |
| [A challenge on an idle line passed although the bad part's last run was missed](bugs/challenge-on-an-idle-line-passes-a-miss.md) | fixed |
| [A changeover waited 20 s or more for a peer that had died in the first load](bugs/changeover-waits-for-a-dead-peer.md) | narrowed: [20 s on a running name's last node](../docs/limits.md#nodes-and-lines) |
| [A clone's last report condemned the machine that replaced it](bugs/clones-last-report-condemns-its-successor.md) | fixed |
| [A crash took back an alarm that had been announced](bugs/alarm-is-announced-before-it-is-saved.md) | narrowed: both agents crash on failed disks before a node has it (a limit) |
| [A dead agent kept a wiped plant from getting any plan](bugs/a-dead-agent-kept-a-plant-stopped.md) | fixed |
| [A hundred rollbacks at once stopped lines](bugs/hundred-rollbacks-stop-lines.md) | narrowed: [250 at once, or a larger lab, on three cores](../docs/known-issues.md#hq) |
| [A label file whose every row had a cell too many was read shifted](bugs/every-row-is-shifted.md) | fixed |
| [A calibrated PyTorch model could learn through a view unnoticed](bugs/model-learns-through-a-view.md) | fixed |
| [A spare with a join token that was just made exits 1](bugs/spare-with-a-new-token-exits.md) | fixed |
| [After `rollback --to`, a line moved to a version that the command had passed over](bugs/rollback-to-offers-what-it-passed-over.md) | narrowed: after a plain rollback in mid-rollout |
| [After a new token, a plant on a slow link took no plan while the epoch kept rising](bugs/busy-hq-outruns-a-slow-plant.md) | fixed |
| [Agents that were apart still fetched half a model twice](bugs/word-of-the-other-agent-expires-between-polls.md) | fixed |
| [A deleted version keeps a line from a stored one below it](bugs/deleted-version-hides-a-fallback.md) | open |
| [A diverged plant's first call can withdraw HQ's version of the same name](bugs/a-remembered-rollback-withdraws-a-namesake.md) | fixed |
| [A diverged plant's proof withdrew HQ's sound version of the same name](bugs/a-proof-withdrew-a-namesake.md) | fixed |
| [A diverged plant's rollback or hold reached no history, and paused no rollout](bugs/a-diverged-plants-rollback-paused-nothing.md) | fixed |
| [A doubt about one part hid a challenge's failure on another](bugs/doubt-hides-a-failed-challenge.md) | fixed |
| [A drawing's number was taken for the part's id](bugs/part-number-is-taken-for-the-id.md) | fixed |
| [A file of corrections kept only one of a part's two defects](bugs/corrections-keep-one-of-two-defects.md) | fixed |
| [A file's correction was sent before the label that it corrects](bugs/correction-overtakes-its-label.md) | fixed |
| [A filled-in trace labelled later parts that had the same ids](bugs/filled-in-trace-labels-later-parts.md) | fixed |
| [A held plant that waited for its window never began its wave](bugs/held-plant-never-gets-its-window.md) | fixed |
| [A history without the alarm won over one with it](bugs/history-without-the-alarm-wins.md) | fixed |
| [A hold was lost with the history that had published its version](bugs/a-lost-versions-hold-was-dropped.md) | fixed |
| [A hung load kept a node from stopping](bugs/hung-load-keeps-a-node-from-stopping.md) | fixed |
| [A label file's row with a cell too many was read shifted](bugs/shifted-row-is-misread.md) | fixed |
| [A label that was under way ended the wait on a small loss](bugs/label-under-way-ends-a-wait.md) | fixed |
| [A label whose record was missing did not stand against an opposite one](bugs/label-without-its-record-stands-against-nothing.md) | fixed |
| [A late line could take a version whose rollback HQ had lost](bugs/late-line-takes-a-lost-rollback.md) | fixed |
| [A leader's fast clock ended the gate's wait on a loss](bugs/leaders-clock-ages-a-rollout.md) | fixed |
| [A line that had stopped its trays took a minute to prepare](bugs/stopped-trays-delay-an-announcement.md) | fixed |
| [A line that had yet to begin its wave served unwatched, and status did not say so](bugs/paused-line-serves-unwatched.md) | fixed |
| [A line that was added while the promotion waited served untried](bugs/added-line-serves-untried.md) | fixed |
| [A line that was in maintenance took a version untried](bugs/line-in-maintenance-serves-untried.md) | narrowed: a split line (a known issue) |
| [A line whose every part got 404 over HTTP showed as serving](bugs/unknown-name-over-http-is-not-counted.md) | fixed |
| [A line with several names showed as serving while every part got 404](bugs/unknown-names-leave-a-line-serving.md) | fixed |
| [A line's alarm made the plants' copies of the log unreadable to release 4](bugs/alarm-spoils-the-copies-for-release-4.md) | fixed |
| [A line's alarm that ended while its receiver was down was never sent](bugs/short-alarm-sends-no-webhook.md) | fixed |
| [A line's last node quit in a load of over a minute](bugs/last-node-quits-in-a-long-load.md) | fixed |
| [A list and a backup passed for whole after damage that no agent could repair](bugs/damaged-catalog-passes-for-whole.md) | fixed |
| [A log took a second sync for proof after the first had failed](bugs/second-sync-is-taken-for-proof.md) | fixed |
| [A lost end of sessions voids what a person made after a sign-on at a closed HQ](bugs/sign-on-at-a-closed-hq-counts-as-old.md) | open |
| [A new agent vouched for what it had copied from a damaged catalog](bugs/new-agent-vouches-for-a-damaged-catalog.md) | fixed |
| [A new line served the version that was held on its neighbour](bugs/new-line-serves-what-its-neighbour-holds.md) | fixed |
| [A new machine took every retired plan key](bugs/new-machine-takes-a-retired-plan-key.md) | fixed |
| [A new start undid a colleague's pause](bugs/new-start-undoes-a-colleagues-pause.md) | fixed |
| [A node started on a later release's marks](bugs/node-starts-on-newer-marks.md) | fixed |
| [A node that was current called nobody after a power cut](bugs/current-node-lacks-its-mates-address.md) | narrowed: [a peer that came in the last second](../docs/limits.md#nodes-and-lines) |
| [A one-slot node kept a candidate that was too slow](bugs/one-slot-node-keeps-a-slow-candidate.md) | narrowed: [3 s and the loads, or more if the old version never judged there](../docs/limits.md#nodes-and-lines) |
| [A one-slot node that had not timed the old version blamed an equal candidate](bugs/untimed-node-blames-an-equal-candidate.md) | narrowed: [an overload of a whole line](../docs/limits.md#nodes-and-lines) |
| [A peer's restart failed a sound candidate on a two-slot node](bugs/a-peers-restart-fails-a-sound-candidate.md) | fixed |
| [A node that was revoked under a fast clock returned with its own join token](bugs/revocation-under-a-fast-clock-spends-no-token.md) | fixed |
| [A plant cannot rejoin unless HQ's version of the same name is withdrawn](bugs/a-rejoin-costs-a-namesake.md) | fixed |
| [A plant whose window opened got a version that was held on its canaries](bugs/window-opens-under-a-hold.md) | fixed |
| [A plant without labels stood for the whole fleet](bugs/plant-without-labels-is-the-whole-fleet.md) | fixed |
| [A plant's hold spared a line that was added with `--initial`](bugs/hold-spares-a-line-that-began-on-it.md) | fixed |
| [A plant's own rollback, and some holds, sent no webhook](bugs/plants-rollback-sends-no-webhook.md) | fixed |
| [A rollback counted a deleted version as the line's fallback](bugs/a-deleted-version-counted-as-a-fallback.md) | fixed |
| [A thief keeps his token if the stolen one is revoked again before HQ finds the first revocation](bugs/second-revocation-erases-the-first.md) | fixed |
| [A way back waits for an idle line that is not required](bugs/way-back-waits-for-an-idle-line.md) | fixed; an idle line needs an excuse |
| [An announcement was answered with `ready` 6 s after its model was unloaded](bugs/ready-is-stale-beside-a-silent-node.md) | fixed |
| [`quality` counted more parts than were judged](bugs/crossing-tallies-add-parts.md) | fixed |
| [A further pause hid the gate's, and a resume then overruled the gate unseen](bugs/a-pause-hides-the-gates.md) | fixed |
| [A rollback's report counted a line twice once it was listed again](bugs/report-counts-a-relisted-line-twice.md) | fixed |
| [A plant's rollback spared files that had been published again before it](bugs/plants-rollback-spares-an-earlier-twin.md) | fixed |
| [A power cut left a line's nodes with no model](bugs/a-power-cut-takes-a-nodes-model.md) | fixed |
| [A product that is made only outside the change window never gets its version](bugs/product-that-rests-in-the-window.md) | open: it now asks for a person |
| [A PyTorch model in 16-bit floats could learn from parts unnoticed](bugs/half-float-model-learns-unseen.md) | fixed |
| [A PyTorch model under `no_grad` stated no range](bugs/clamp-under-no-grad-is-not-stated.md) | fixed |
| [A PyTorch model with a scratch buffer had every verdict marked](bugs/scratch-buffer-marks-every-verdict.md) | fixed |
| [A replica's slow clock brought a suspended version back](bugs/a-slow-clock-undid-a-suspension.md) | fixed |
| [A restore brought back references that were removed after the backup](bugs/restore-brings-back-removed-references.md) | narrowed: a wrong clock, if no node hears of both edits |
| [A restore dropped what an admin had made with her reissued token](bugs/a-restore-disowned-a-reissued-token.md) | fixed |
| [A restore revived a token whose revocation a plan had shown](bugs/backup-revives-a-token-that-a-plan-revoked.md) | fixed |
| [A restore silently dropped deleted files that HQ had published again](bugs/a-restore-dropped-files-published-again.md) | fixed |
| [A restore undid a later import or removal](bugs/restore-undoes-a-later-edit.md) | fixed |
| [A retired node's gap ended a day early](bugs/retired-nodes-gap-ends-early.md) | fixed |
| [A review in another language was ignored](bugs/review-in-another-language-is-ignored.md) | narrowed: words that no list has (a limit) |
| [A revoked account went on approving under its new address](bugs/revoked-account-works-under-a-new-address.md) | fixed |
| [A revoked person's approval counted if he gave it with his token](bugs/revoked-person-approves-with-a-token.md) | fixed |
| [A revoked token worked again when agents went back to release 4](bugs/revoked-token-returns-on-the-way-back.md) | fixed |
| [A revoked token's stop order passed for its namesake's](bugs/revoked-tokens-order-passes-for-a-namesakes.md) | fixed |
| [A rollback never ended on a line that mixed trays and could spare no node](bugs/rollback-amid-trays-never-ends.md) | narrowed: [trays too short for two loads](../docs/limits.md#nodes-and-lines) |
| [A rollback to a lifted version put the line on an older one](bugs/rollback-to-a-lifted-version-serves-an-older-one.md) | fixed |
| [A runner's start on a slow disk stopped the node's verdicts](bugs/runners-start-on-a-slow-disk-stops-verdicts.md) | fixed |
| [A second announcement unloaded the first](bugs/a-second-announcement-unloads-the-first.md) | fixed |
| [A second sigmoid with `reject_below: 0.5` passed everything](bugs/second-sigmoid-at-one-half.md) | fixed |
| [A slow first load was thrown away for a name that nobody used](bugs/slow-first-load-is-thrown-away.md) | fixed |
| [A sound model with a bicubic map was refused](bugs/bicubic-map-is-refused.md) | fixed |
| [A spare whose agent was revoked judged on, unmarked](bugs/spare-of-a-revoked-agent-judges-unmarked.md) | fixed |
| [A standby node took a lost region for usual](bugs/standby-learns-a-lost-region.md) | narrowed: two equal cameras, or a peer that dies within 2 s (a limit) |
| [A stop order for its baseline put a held version in service](bugs/a-stop-order-served-a-held-version.md) | fixed |
| [A threshold above a clamp was published if the clamp's limits lay in external data](bugs/clamp-in-external-data-goes-unseen.md) | fixed |
| [A trace exited 0 without the passes of a node that a spare had replaced](bugs/trace-forgets-the-node-before-a-spare.md) | fixed |
| [A trace without `second_opinion` labelled later parts](bugs/trace-without-verdicts-labels-later-parts.md) | narrowed: a file with none of a trace's own columns (a limit) |
| [A version without `frame` learned the lost region that its predecessor had refused](bugs/stated-sizes-teach-nothing.md) | fixed |
| [A version's name, given twice, stopped a line after a rejoin](bugs/a-reused-name-stopped-a-rejoined-line.md) | fixed |
| [A waiver cleared a doubt that came after it](bugs/waiver-clears-a-later-doubt.md) | fixed; a waived doubt that deepens stays waived, until it is a proof |
| [A waiver left its wave's optional lines on the old version](bugs/waiver-leaves-optional-lines-behind.md) | fixed |
| [A wave waited for labels that could not come, and asked for nobody](bugs/wave-waits-for-labels-that-cannot-come.md) | fixed |
| [A way back never passed in a plant that had gained a line](bugs/way-back-beside-a-new-line-never-passes.md) | fixed |
| [A webhook's receiver that answered 410 to a retry was tried again each minute](bugs/gone-receiver-is-retried.md) | fixed |
| [A wrong address sent labels to another plant](bugs/wrong-address-sends-labels-to-another-plant.md) | fixed |
| [A wrong announcement could not be corrected](bugs/wrong-announcement-cannot-be-corrected.md) | narrowed: [a station's own call, with no agent](../docs/limits.md#nodes-and-lines) |
| [A wrong clock at HQ still began waves outside their window](bugs/leaders-clock-begins-a-wave.md) | fixed |
| [After a power cut, HQ waited for a plant that had been shut](bugs/hq-awaited-a-plant-that-was-shut.md) | fixed |
| [After a rejoin, a lost version that still served could not be rolled back](bugs/a-lost-version-could-not-be-rolled-back.md) | fixed |
| [After a restore, a backup lacked records and an agent could lose some](bugs/overlapping-files-lose-records.md) | fixed |
| [After a rotation, a diverged plant's new machines refused its plan](bugs/new-machines-of-a-diverged-plant-refuse-its-plan.md) | fixed |
| [After an `--initial` of its version, a rollout held no line for its own labels](bugs/initial-lets-lines-serve-untried.md) | fixed |
| [After the upgrade, HQ refused to roll back a lost version](bugs/an-upgrade-forgot-a-lost-version.md) | fixed |
| [Agents that were certified under a fast clock missed a rollback](bugs/agent-keeps-a-certificate-from-the-future.md) | fixed |
| [An 8-bit model's scale ended below its threshold](bugs/quantized-scale-ends-below-the-threshold.md) | fixed |
| [An acceptance at an agent with a slow clock was undone](bugs/slow-clock-undoes-an-acceptance.md) | fixed |
| [An agent forgot that it had deleted records for room](bugs/new-index-forgets-a-deletion-for-room.md) | fixed |
| [An agent that died early in a cut forgot when it began](bugs/agent-forgets-a-cut-that-it-had-not-noticed.md) | fixed |
| [An agent that had been away gave up the records that the other had deleted for room](bugs/full-agent-costs-the-other-its-records.md) | fixed |
| [An agent that had been off ended the alarm that a new agent had inherited](bugs/returning-agent-ends-an-inherited-alarm.md) | fixed |
| [An agent that was cut off during an import handed out a set without it](bugs/cut-off-agent-scores-without-an-import.md) | fixed |
| [An agent with a sound disk kept an alarm after its repair](bugs/alarm-outlasts-its-repair.md) | fixed |
| [An announcement's late repeat undoes its correction](bugs/late-repeat-undoes-a-correction.md) | open |
| [An arithmetic JPEG that was cut short was passed](bugs/arithmetic-jpeg-cut-short.md) | fixed |
| [An edited backup added a second person](bugs/edited-backup-adds-a-second-person.md) | fixed |
| [An emergency rollout hung in a freeze after a lift](bugs/emergency-hangs-after-a-lift-in-a-freeze.md) | fixed |
| [An inherited hold sent no webhook](bugs/inherited-hold-sends-no-webhook.md) | fixed |
| [An MQTT test took a leftover socket for its broker](bugs/test-broker-seems-to-listen.md) | fixed |
| [An old file sent a skipped line back, and its gate withdrew the good version](bugs/old-file-sends-a-skipped-line-back.md) | fixed |
| [An outvoted node stopped marking after a restart](bugs/outvoted-node-forgets-at-a-restart.md) | narrowed: [a newly enrolled node beside silent peers](../docs/limits.md#nodes-and-lines) |
| [Another line's node answered 404, so the station did not fail over](bugs/other-lines-node-answers-404.md) | fixed |
| [Approve, Waive and Lift promised what a freeze or another hold prevented](bugs/steering-pages-omit-freezes-and-other-holds.md) | fixed |
| [Damage to the catalog's last page lost an import in silence](bugs/damaged-last-page-loses-an-import.md) | fixed |
| [`--defective '*'` read a tick as a defect](bugs/tick-before-ok-is-a-defect.md) | fixed |
| [Every verdict of a line's slower camera was marked](bugs/slower-camera-is-marked-for-ever.md) | fixed |
| [Good parts whose ids began with # were dropped](bugs/hash-ids-with-empty-results.md) | fixed |
| [HQ called a proven loss on master images a doubt](bugs/proven-loss-is-called-a-doubt.md) | fixed |
| [HQ called a published version's files lost if they failed a newer check](bugs/new-checks-lose-published-files.md) | fixed |
| [HQ certified a spare whose join token or agent was revoked](bugs/spare-outlives-its-token-or-agent.md) | fixed |
| [HQ deleted the version that a line served under three holds](bugs/version-under-three-holds-is-deleted.md) | fixed |
| [`hq init` overwrote a cluster's keys](bugs/init-overwrote-the-keys.md) | fixed |
| [HQ never learned a lost rollback that only a diverged plant's nodes had](bugs/hq-missed-a-stray-nodes-rollback.md) | fixed |
| [HQ trusted a machine that its plant knew to be revoked](bugs/hq-forgets-what-a-plant-knows-as-revoked.md) | fixed |
| [A revocation that came in a plan without its list never returned to HQ](bugs/revocation-in-a-bare-plan-never-returns.md) | fixed |
| [MQTT said `ok` while a line judged with a rolled-back version](bugs/mqtt-is-ok-on-a-withdrawn-version.md) | fixed |
| [On a way back, an excuse left the first wave unable to pass](bugs/excuse-leaves-a-way-back-without-labels.md) | fixed |
| [One node in maintenance makes HQ refuse the default waves](bugs/maintenance-refuses-the-default-waves.md) | fixed |
| [Opposite corrections of one part were both saved if only one had a time](bugs/opposite-corrections-are-both-saved.md) | fixed |
| [Status omitted a hold while its line made another product](bugs/status-omits-a-resting-hold.md) | fixed |
| [Starting a file again put its version in service on a line where it was held](bugs/second-rollout-passes-over-a-wait-for-labels.md) | narrowed: status lists the first wait too |
| [An agent's second question announced a corrected product again](bugs/second-question-announces-again.md) | fixed |
| [The PyTorch runner's own sample failed a sound model's load](bugs/runners-own-sample-fails-a-load.md) | narrowed: a model that also has a scratch buffer |
| [Two agents that start together on old or empty disks call a failed line `ok`](bugs/new-agents-vouch-for-each-other.md) | open |
| [Two MQTT announcements in a row reached the nodes in either order](bugs/announcements-in-a-row-swap-places.md) | narrowed: a burst of over nine, a call that is 250 ms late, or [a cut](../docs/known-issues.md) |
| [A PyTorch model that learns only from normal parts passed defects unmarked](bugs/model-learns-only-from-normal-parts.md) | narrowed: a write through a rare view that no schema admits |
| [A PyTorch model's buffers of one byte shared their memory](bugs/one-byte-buffers-share-memory.md) | fixed |
| [The first of two people read "Nothing was changed"](bugs/first-of-two-reads-nothing-was-changed.md) | fixed |
| [`plant replace-node` said that a dead node answers](bugs/replace-node-takes-an-agents-start-for-an-answer.md) | fixed |
| [A wave whose plant had lost its last two-slot node asked for nobody](bugs/wave-with-no-node-to-compare-asks-nobody.md) | fixed |
| [`hq verify` passed a backup whose seal was damaged](bugs/verify-passes-a-damaged-seal.md) | fixed |
| [`--model` saved one camera's results under the other's name](bugs/model-flag-takes-another-column.md) | fixed |
| [New nodes served the target of an old `rollback --to`](bugs/new-node-serves-an-old-rollbacks-target.md) | fixed |
| [No hold reached a plant that had diverged](bugs/no-hold-reached-a-diverged-plant.md) | fixed |
| [No lift could end the alarm of a late line](bugs/lift-does-not-answer-a-late-line.md) | fixed |
| [One late message from a node kept acknowledged labels from their parts](bugs/late-shipment-orphans-labels.md) | fixed |
| [One name's hung load held up a peer's rollback of another](bugs/hung-load-holds-up-a-peers-rollback.md) | fixed |
| [One permission to stop covered two model names](bugs/a-permission-to-stop-covers-two-names.md) | fixed |
| [`plant find` hid labels on a line whose ids come round](bugs/find-hides-labels-of-reused-ids.md) | fixed |
| [`plant restore` took another cluster's backup](bugs/restore-takes-another-clusters-backup.md) | narrowed: backups of release 4 (a limit) |
| [Other plants' and lines' rows of a label file labelled this line's parts](bugs/known-names-are-missed-in-capitals.md) | fixed |
| [Plants that changed places lost their lines with several model names](bugs/reordered-plant-parks-a-running-line.md) | fixed |
| [`quality` lost a version's comparison when its baseline was rolled back](bugs/quality-loses-a-comparison.md) | fixed |
| [Restored verdicts never reached the broker](bugs/restored-verdicts-never-reach-the-broker.md) | fixed |
| [`rollback --to` advised itself for a line that only awaited its labels](bugs/rollback-to-advises-itself.md) | fixed |
| [`rollback --to` brought back a threshold that was rolled back](bugs/rollback-to-revives-a-threshold.md) | fixed |
| [`rollback --to` gave a resting product a version that it had never tried](bugs/rollback-to-gives-a-resting-product-an-untried-version.md) | fixed |
| [The checksum of its buffers failed a sound PyTorch model's load](bugs/checksum-fails-a-sound-pytorch-model.md) | fixed |
| [The command that kestrel suggested turned a saved mapping round](bugs/named-column-drops-saved-words.md) | fixed |
| [The feed exited 0 although records after the cursor had expired](bugs/feed-hides-an-expired-cursor.md) | fixed |
| [The feed exited 0 without the records that only the roomier agent had](bugs/feed-lacks-what-a-full-agent-deleted.md) | fixed |
| [The first of two announcements never got its last answer](bugs/first-announcement-is-never-answered.md) | fixed |
| [The gate misses a candidate that is a little too slow for two-slot nodes](bugs/gate-misses-a-slightly-slow-candidate.md) | narrowed: [under 2% slower](../docs/limits.md#nodes-and-lines) |
| [The labels API gave another plant's label to this plant's part](bugs/label-api-ignores-the-plant.md) | fixed |
| [The leader's clock alone opened a change window](bugs/leaders-clock-opens-a-window.md) | fixed |
| [The list of mappings exited 0 while the other agent was silent](bugs/list-of-mappings-stays-whole.md) | fixed |
| [The pages never took the first request of two people](bugs/pages-refuse-the-first-of-two-people.md) | fixed |
| [The report on a lost namesake said that it had given no verdict](bugs/report-of-a-namesake-gives-the-all-clear.md) | fixed |
| [The suspension of a lost version withdrew HQ's version of the same name](bugs/a-suspension-withdrew-a-namesake.md) | fixed |
| [The trace of a line with reused ids could not be imported](bugs/trace-of-reused-ids-is-refused.md) | fixed |
| [The upgrade forgot the sizes of a model with several inputs](bugs/upgrade-forgets-the-sizes-of-several-inputs.md) | fixed |
| [The waiver of one wave freed the next one's lines from their wait for labels](bugs/waiver-frees-the-next-wave.md) | fixed |
| [Tokens that a revoked admin had made outlived the finding of the revocation](bugs/what-a-revoked-token-made-survives.md) | fixed |
| [Two similar sizes hid a lost region](bugs/similar-sizes-hide-a-lost-region.md) | fixed |
| [Two views in a filled-in trace saved a defective part as good](bugs/two-views-in-a-trace-saved-a-defect-as-good.md) | fixed |
| [Undoing one plant's rollback freed another plant's hold](bugs/republishing-frees-another-plants-hold.md) | fixed |
| [Upgrading the second agent brought back removed references](bugs/upgrade-brings-back-removed-references.md) | fixed |
| [Wall clocks ordered imports and removals, and two restores brought removed references back](bugs/clocks-order-references.md) | narrowed: no machine hears of both edits |
| [Where ids came round within ten minutes, parts got each other's pictures and labels](bugs/laps-share-a-picture-and-a-label.md) | fixed |
| [Where ids came round, a challenge passed although the bad part had passed its last run](bugs/challenge-takes-laps-for-cameras.md) | fixed |
| [While the epoch keeps rising, a plant on a slow link gives up its candidate](bugs/busy-hq-gives-a-slow-plant-no-lease.md) | open |
| [With `--defective '*'`, a second header was a label](bugs/second-header-under-any-word.md) | fixed |
| [With HQ's clock eight days ahead, one admin turned `two_people` off](bugs/fast-clock-ends-two-people.md) | fixed |
| [Without `email_verified`, a revoked person kept their session under an earlier address](bugs/unverified-account-outlives-its-revocation.md) | fixed |
| [HQ can decide two suspensions in the other order than a line obeyed them](bugs/hq-decides-two-suspensions-in-another-order.md) | fixed |
| [A revocation under a fast clock spares what the token makes after HQ has lost it](bugs/a-fast-clock-spares-what-a-revoked-token-made.md) | fixed |
| [A revoked admin who revoked every other admin kept a token](bugs/revoked-admin-revokes-every-other.md) | fixed |
| [A lost end of sessions voided what a later session had made](bugs/lost-sign-out-voids-a-later-session.md) | fixed |
| [With thousands of revoked tokens, HQ did not open after a power cut](bugs/many-revoked-tokens-keep-hq-closed.md) | fixed |
| [A restore revoked rightful tokens, whose maker HQ had revoked only later](bugs/restore-takes-hqs-own-list-for-a-lost-one.md) | fixed |
| [A revocation that HQ finds in a plan spares what the token made, if HQ has begun no epoch since it opened](bugs/a-plans-revocation-spares-tokens-in-an-old-epoch.md) | fixed |
| A second camera stays marked beside one that has had several sizes: [the entry](bugs/standby-learns-a-lost-region.md) | fixed |
| An import undoes a change of class that its agent had missed: [the entry](bugs/restore-undoes-a-later-edit.md) | fixed |
| A standby learns a lost region if its peer restarts too: [the entry](bugs/standby-learns-a-lost-region.md) | fixed |
| [`rollback --to` moved a line that only waited for its own labels](bugs/rollback-to-moves-a-line-that-waits-in-shadow.md) | fixed |
| [A rollback offered a line a version whose files were deleted](bugs/deleted-version-is-offered-after-a-rollback.md) | fixed |
| [`rollback --to` of a held version's baseline hid the hold](bugs/rollback-to-buries-a-held-version.md) | fixed |
| [A running rollout of a tuned version undid a plant's rollback](bugs/tuned-rollout-undoes-a-plants-rollback.md) | fixed |
| [`quality` lost the last counts of a version that a plant had rolled back](bugs/quality-loses-a-plants-own-rollback.md) | fixed |
| [Around an upgrade, a held line passed defects unmarked](bugs/release-4-ignores-a-holds-reach.md) | fixed |
| [A repeated emergency did nothing for a line whose hold was lifted](bugs/emergency-misses-a-lifted-line.md) | fixed |
| [A line that came back to a held version served it unmarked](bugs/line-returns-to-a-held-version.md) | fixed |
| [A line took a version that a second run had skipped there, or paused](bugs/second-run-leaves-the-first-offer.md) | fixed |
| [A version that was tuned before a rollback brought its threshold back](bugs/earlier-tuning-undoes-a-rollback.md) | fixed |
| [On carriers, a challenge passed a miss if the line's last part had its own id](bugs/a-sample-hides-a-lines-laps.md) | fixed |
| [On carriers with a second camera 3 s on, a sound challenge is refused](bugs/challenge-refuses-a-distant-camera-on-carriers.md) | open |
| [In a carrier line's first laps, the queue showed another lap's picture, and a challenge passed a miss](bugs/first-laps-count-as-cameras.md) | fixed |
| [A way back hung on a line that had missed the newer version](bugs/way-back-hangs-on-a-line-that-never-left.md) | fixed |
| [An ended alarm returned after an agent was replaced](bugs/ended-alarm-returns-at-a-new-agent.md) | fixed |
| [With one agent upgraded, a restore deleted masters that had been imported again](bugs/restore-deletes-what-release-4-imported-again.md) | fixed |
| [A spare for a node that never enrolled gave traces a false gap](bugs/first-machine-as-a-spare-gives-a-false-gap.md) | fixed |
| [While a plant's nodes were off, restarted agents told HQ no labels](bugs/restarted-agents-tell-no-labels-while-nodes-are-off.md) | fixed |
| [On a line without pictures, an accepted alarm returned at a new agent](bugs/accepted-alarm-returns-without-pictures.md) | fixed |
| [A diverged plant's plan changed the other plans within one epoch](bugs/diverged-plan-changes-plans-within-an-epoch.md) | fixed |
| [`TestRandomCommands` could fail on sound plans](bugs/random-commands-flag-sound-plans.md) | fixed |
| [An emergency after two lifts was suspected to pass with no labels, or to do nothing](bugs/emergency-after-two-lifts.md) | refuted |
| [A cut-off plant's rollback was lost if HQ had rolled the files back and published them again](bugs/plants-late-rollback-of-a-withdrawn-name.md) | narrowed: not if the new name is a line's only version in a plant that had HQ's rollback, or is from a lost history, which are [limits](../docs/limits.md#rollbacks) |
| [HQ guesses whether a plant had its rollback](bugs/hq-guesses-whether-a-plant-had-its-rollback.md) | open |
| [When a link heals, files that the plant has rolled back give unmarked verdicts](bugs/heal-serves-files-that-the-plant-rolled-back.md) | open |
| [On a line with two models, a label that counted for nothing was reported as saved](bugs/outranked-label-is-reported-as-saved.md) | fixed |
| [In a carrier line's first laps, a challenge passed a miss if a node's clock was wrong](bugs/wrong-clock-hides-first-laps.md) | fixed |
| [After a short cut, an agent warned that right clocks were wrong](bugs/late-shipment-looks-like-a-wrong-clock.md) | fixed |
| [With a large kit or few carriers, a challenge passed a miss in the first laps](bugs/few-carriers-count-as-cameras.md) | fixed |
| [Beside a release 4 agent, a second look is saved on another lap than the one shown](bugs/release-4-picture-names-no-lap.md) | open |
| [`plant restore` puts a newer correction in dispute, and a newer mapping out of use](bugs/restore-disputes-newer-edits.md) | open |
| [If a boot's first shipment is held up, an agent warns that a right clock is wrong](bugs/late-first-shipment-looks-like-a-wrong-clock.md) | open |
| [On a line with two models, a second look that counts for nothing is reported as saved](bugs/second-look-at-the-whole-part-counts-for-nothing.md) | open |
| [On an idle line, an agent that was off called a failed challenge `ok`](bugs/idle-line-loses-its-alarm.md) | narrowed: if the only running agent dies within 3 s of the alarm, or at any time beside release 4 |
| [A line that is off loses its alarm when another agent takes over](bugs/stopped-line-loses-its-alarm.md) | open |
| [A line's one threshold turned on a class that its plant had turned off](bugs/lines-threshold-undoes-a-plants-never.md) | open |
