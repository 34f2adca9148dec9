# Journal

Each entry is one design decision: the problem, the options with their numbers, what failed, and the choice. Entries are not rewritten when the design moves on,
so [the manual](../README.md#documentation) has today's rules and figures. [bugs/](bugs) has one file for each bug, named after its symptom.

## HQ

- [HQ catches up from its plants, and never merges](catching-up.md)
- [Copies of HQ's log travel in chunks](large-copies.md)
- [The past leaves HQ's state](the-archive.md)
- [A plant's plan has the epoch at which it last changed](an-epoch-for-each-plant.md)
- [Only a plan's changed sections are made and sent](plans-in-sections.md)
- [HQ counts its replicas by their certificates](counting-replicas.md)
- [An ended release's totals wait for HQ's receipt](final-totals.md)
- [Raft, and a boot rule for disks that go back in time](raft-and-boot-rule.md)
- [HQ's log holds decided results](decided-results.md)
- [The election timeout is 300 ms, and followers campaign in turn](election-timeout.md)
- [Sending every call to all replicas](racing-the-replicas.md)
- [Telling that HQ is behind its plants](histories.md)
- [What outlives a restore](what-outlives-a-restore.md)
- [Drills and backups that harm nothing](drills-and-backups.md)
- [Following the recovery manual](following-the-manual.md)
- [Levels: when HQ may store what the last release would drop](levels.md)
- [What HQ cannot do](limits-of-hq.md)
- [The leads on HQ](leads-on-hq.md)

## Rollouts and rollbacks

- [A rollback withdraws files, and a node confirms it by its own word](withdrawing-files.md)
- [A plant's rollback says what the plant knew](what-a-plant-knew.md)
- [Several versions go back as one change](rolling-back-a-set.md)
- [250 rollbacks at once](many-rollbacks-at-once.md)
- [One signed order in place of three mechanisms](stop-orders.md)
- [Nodes fall back before the plan reaches them](retreat-before-the-plan.md)
- [What a superseded plan may do](superseded-plans.md)
- [A wave begins in each plant in its own window](change-windows.md)
- [Which lines a model is for](product-tags.md)
- [Knowing which lines can run a model](knowing-the-runners.md)
- [One account of the fleet](one-account.md)
- [One standing for each line, and no serving without a basis](one-standing.md)
- [The report on a rollback, and a release from the browser](report-on-a-rollback.md)
- [What HQ cannot know about people and silent nodes](limits-of-rollbacks-and-two-people.md)
- [Open faults of rollouts and rollbacks](open-fleet.md)

## Nodes and lines

- [A line has one way forward](one-way-forward.md)
- [A plant starts through one relay](booting-through-a-relay.md)
- [Both site agents do the whole job](two-active-agents.md)
- [One node of a line tries a version first](one-node-first.md)
- [Good is a fact about one line](pinned-versions.md)
- [Restarting a fleet at once](taking-turns-to-stop.md)
- [Starting a cut-off plant without its agents](cold-start.md)
- [Slow is not gone](slow-is-not-gone.md)
- [An agent knows a line's alarms only while it hears the line](knowing-alarms-by-line.md)
- [The fleet file says how many views a part has](views-of-a-part.md)
- [What a line cannot do](what-a-line-cannot-do.md)
- [What is still open on nodes and lines](open-line.md)

## Several models on a line

- [Several model names in chaos, and 2,000 in one lab](many-names-in-the-lab.md)
- [Several models on a line, at HQ and in the agents](several-models.md)
- [Several model names on one node](changeovers-on-the-node.md)
- [A line's nodes share a product's names out](sharing-names-out.md)
- [A node that has stepped aside passes its parts on](passing-parts-on.md)
- [A line that changes product before its wave](a-line-that-changes-product.md)
- [Announcements travel as one dated list](order-of-announcements.md)
- [One part, and a share of it for each model](labels-for-several-models.md)

## The gate

- [Marking until a line has ruled out a loss](marks-until-a-loss-is-ruled-out.md)
- [A camera's fault is not the version's](a-cameras-fault.md)
- [Counts that were not the ones that decided](counts-that-decided.md)
- [The gate's figures, case by case](gate-figures-by-case.md)
- [Simulated models that err as real ones do, and an oracle](calibrated-models.md)
- [First labels hold, and lost defects are weighed against gained ones](first-labels-hold.md)
- [A loss on one node, or in one variant](a-loss-on-one-node.md)
- [An alarm holds files](holding-files.md)
- [Waiting on weak hints, and allowing for a lean that labels show](weak-hints-and-shown-leans.md)
- [Mending the gate's rules where release 3 decided better](mending-the-gates-rules.md)
- [Recording what has left the plant](what-has-left-the-plant.md)
- [A plant that missed a release](a-plant-that-missed-a-release.md)
- [Holding on suspicion, and withdrawing on proof](holding-on-suspicion.md)
- [A paired betting test with strata](paired-test.md)
- [One detector, for labels that may be wrong](one-detector.md)
- [Evidence from everywhere](evidence-from-everywhere.md)
- [Shipping an equal model sooner](shipping-an-equal-model.md)
- [Accounting for every line](lines-in-doubt.md)
- [Weighting labels within windows of production](production-windows.md)
- [Runs of identical defects](runs-of-defects.md)
- [Ten labels that were worth six](ten-labels-worth-six.md)
- [Pooling the plants after promotion](watch-after-promotion.md)
- [A comparison has an end](ending-comparisons.md)
- [Lateness that is not the model's](lateness-on-the-node.md)
- [Whose overload it is](whose-overload.md)
- [Leads on the lines](leads-on-the-lines.md)
- [What the gate's fixes cost, against release 2](what-the-gates-fixes-cost.md)
- [The gate's open bugs, and what was tried](open-gate.md)
- [The gate's leads, and its bugs that stay open](the-gates-leads.md)
- [Steering at random](steering-at-random.md)

## References

- [Scoring 4,000 catches gains too little](more-catches.md)
- [Keeping references](keeping-references.md)
- [Who scores a line's references, and who keeps the answers](scoring-references.md)
- [Judging a line on its references](judging-references.md)
- [Finding time for references between live parts](references-between-parts.md)
- [What is still open on references](open-references.md)

## Records and labels

- [When a site agent's answer is whole](when-an-agent-is-whole.md)
- [The leads on a plant's records](leads-on-the-records.md)
- [A new agent copies the counts](copying-the-counts.md)
- [Keeping 90 days of records](sealed-records.md)
- [A feed, an export and a backup](records-for-the-plant.md)
- [Ids rest on a clock that never steps](steady-clock.md)
- [A label is bound once, and no clock orders labels](binding-labels.md)
- [Counting at the agents](counting-at-the-agents.md)
- [The index of parts](index-tables.md)
- [When records are deleted](deleting-records.md)
- [What a trace can vouch for](vouching.md)
- [A trace joins all agents, and HQ is the witness of their disks](forgotten-disks.md)
- [Which gaps concern a version](first-epochs.md)
- [Labels for ids that are used again](reused-ids.md)
- [One rule for ids](one-rule-for-ids.md)
- [Which column of a lab's file is the label](label-files.md)
- [No column is left out unasked](unknown-columns.md)
- [A label's answer is read off the labels that result](answers-from-the-resulting-labels.md)
- [A restore writes newer edits again](restating-edits-in-a-restore.md)
- [Totals and clock warnings wait for receipts](receipts-for-totals.md)
- [What is open in records and labels](open-records.md)

## Frames, runners and stations

- [A candidate that dies on its first part](a-candidates-first-part.md)
- [Line mates that disagree](mates-that-disagree.md)
- [Scores that move, and what a load cannot see](scores-that-move.md)
- [One version for every kind of PC](variants.md)
- [A model that slows down, or does not fit](slow-and-starved-models.md)
- [One check of frames for every version](doubtful-frames.md)
- [Numbered replies, without breaking a runner](numbered-replies.md)
- [Finding a model that can never reject](models-that-cannot-reject.md)
- [A line that recovers from overload](overload.md)
- [Frames that take a whole line](frames-that-take-a-line.md)
- [The pixels of training, in time](camera-frames.md)
- [Where a version's decoder is recorded](recorded-decoder.md)
- [Each real model runs in a child process](model-child-process.md)
- [A loaded model must not change with its disk](weights-in-memory.md)
- [Telling that a model is still being copied](unfinished-models.md)
- [How much work may wait for a model](overloaded-models.md)
- [One frame must not take a line](one-frame-many-nodes.md)
- [How a station fails over](station-failover.md)
- [gRPC on the camera port](grpc.md)
- [Faults of frames and runners that are left](limits-of-frames-and-runners.md)
- [What is open in frames, runners and clients, and why](open-edges.md)

## Delivery and networks

- [Who fetches from whom](relay-tree.md)
- [Moving models as verified chunks](chunk-transfer.md)
- [Fixed or content-defined chunks](chunking.md)
- [Sources in order](source-order.md)
- [A slow source says so](slow-sources.md)
- [Slow machines in chaos](chaos-of-slow-machines.md)
- [Who goes first on HQ's uplink](first-on-the-uplink.md)
- [Filling a link that loses packets](lossy-links.md)
- [Links with round trips of seconds](slow-links.md)
- [Connections that a firewall has forgotten](forgotten-connections.md)

## Identity and access

- [Keys are ended, and never names](ending-keys.md)
- [One list of revocations for each plant](one-list-of-revocations.md)
- [The leads on access and on the pages](leads-on-access.md)
- [The plan lists a plant's agents](listing-the-agents.md)
- [A plant counts its machines by their certificates](who-has-answered.md)
- [Limits of HQ that no fix can end](limits-of-access.md)
- [What revoked access has made](what-revoked-access-made.md)
- [After a lost revocation, HQ spares nobody whom it cannot tell from a thief](no-one-is-spared.md)
- [A machine is its key](enrolment.md)
- [Two machines under one name](cloned-machines.md)
- [A spare node without HQ](spares.md)
- [Sessions that need no provider](sign-on.md)
- [Two people, when one of them makes the tokens](two-people.md)
- [One person, two people, or no telling](who-is-a-person.md)

## Pages, alarms and other systems

- [Telling the plant's systems through MQTT](mqtt.md)
- [A runner's words at HQ, and logs in the plant](a-runners-words.md)
- [The fleet file back, a release's report, MLflow and the image](fleet-files-mlflow-and-images.md)
- [A line's own watch](line-watch.md)
- [Light that blinds both versions](light-that-blinds-both.md)
- [Pages that said less than was known](what-the-pages-knew.md)
- [Pages that read one field too few](pages-that-read-one-field.md)
- [One word for each thing](one-word-for-each-thing.md)
- [The control room is a client of the API, and polls](control-room.md)
- [A plant's pages for its quality engineers](plant-pages.md)
- [Buttons that act once](acting-once.md)
- [Webhooks without a queue](webhooks.md)
- [Registries, uploads and chat](registries-and-chat.md)
- [Which YAML parser](yaml-parser.md)

## Speed and scale

- [Measuring again, in turn with release 3](against-release-3.md)
- [Figures of earlier releases](earlier-figures.md)
- [The size of the source](size-of-the-source.md)
- [Slowness makes no work](slowness-makes-no-work.md)
- [Push the order, and pace what follows](push-then-pace.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [What a rollout and a rollback cost a plant](what-a-rollout-costs.md)
- [Raw socket calls](raw-socket-calls.md)
- [The gate at full size](the-gate-at-full-size.md)
- [A rollout on a GPU](on-a-gpu.md)
- [Real frames at the pace of their upload](frames-in-place.md)
- [One check for each load](one-check-for-a-load.md)
- [A shadow that yields to verdicts: tried, and removed](a-shadow-that-yields.md)
- [The leader with many rollouts and model names](many-rollouts.md)
- [The baseline](baseline.md)
- [Cheap messages within a plant](cheap-messages.md)
- [What metrics cost](metrics-cost.md)
- [What the safety work cost the rollback](rollback-on-shared-cores.md)
- [What the round's fixes cost a rollback](what-the-fixes-cost.md)
- [Thirty thousand nodes](thirty-thousand-nodes.md)
- [The leader at 30,000 and 100,000 nodes](the-leader-at-scale.md)
- [The leader's work follows what changes](the-leader-follows-what-changes.md)
- [Separate machines, and real power loss](separate-machines.md)

## Testing

- [Finding flaky tests before CI does](finding-flaky-tests.md)
- [Checking the promises again](checking-the-promises-again.md)
- [Regression scripts that release 6 outdates](scripts-that-release-6-outdates.md)
- [Leads on the clients and connectors](leads-on-the-connectors.md)
- [Tests on starved cores](tests-on-starved-cores.md)
- [CI runs its stages side by side](stages-side-by-side.md)
- [The real fleet runs in virtual time](the-fleet-in-virtual-time.md)
- [Simulating the rules in virtual time](simulation.md)
- [Chaos on real processes](chaos.md)
- [The lab's network and processes](lab-network.md)
- [The end-to-end tests run three labs for each core](labs-side-by-side.md)
- [Tests that failed on a busy machine](failures-under-load.md)
- [One part that timed out, and failed CI](one-part-that-timed-out.md)
- [Fixes that bred bugs](fixes-that-bred-bugs.md)
- [The bugs of release 5](bugs-of-release-5.md)
