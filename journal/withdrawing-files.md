# A rollback withdraws files, and a node confirms it by its own word

## The problem

A withdrawal was a name. The same files can have several names, so four pieces of code carried a rollback from one name to the others: at the rollback, when HQ heard of a plant's own,
when it merged a plan, and at a restore. Each had to guess whether a name made with `publish --from` came before the rollback or after it, and each took "it has a `From`" for "after".
Expected-to-fail tests held two wrong answers:

- A plant's rollback missed a twin that had been made with `--from` before it, and the same files served there again.
- A history that HQ had lost withdrew `v3`. HQ had the files as `again`, and a plan has no digest of a withdrawn name, so they stayed in service.

A node confirmed a rollback by its epoch. One that refused an earlier rollback keeps its old epoch, so it confirmed no later one. And two histories share their epochs, so a node of
another history confirmed rollbacks that it had never heard of.

## The rule

`plan.Files` is a model name, a digest and a generation. `publish --from` gives one more than the highest generation of those files that HQ knows to be withdrawn, in the fleet or in any plant.
A withdrawal ends its generation and all below. That one comparison, `Files.Ends`, serves HQ, agents and nodes. Plans and stop orders carry it.

A node lists the withdrawals on its disk. It leaves out a version that is still loaded while the withdrawing plan waits, since the plan in force could fall back to it.

## What was weighed

| Choice | Taken | Why |
|---|---|---|
| The generation in `plan.Model`, as first sketched | No | The store compares models with `==` to tell whether it has the bytes, so twins would have been fetched twice. It is a map beside them |
| Generations from 0 | No | A plan of release 3 has none, and would read as 0. An upgraded agent on such a plan, told of withdrawn files, would have stopped a version that a person had brought back. Zero now means unknown, and only names stop it |
| Files only, and no names | No | Release 3 reads names, and so do history, webhooks and traces. Each machine derives the names from the files, in one place |
| HQ's rollback ends only the named version's generation | No | After a plant's false alarm, `rollback v2` at HQ would leave `v2b` serving the same bytes. The later decision wins, so it takes every generation so far |
| The files in `Local`, which HQ hears | No | An order's id is a hash of `Local`. A node of release 3 would compute another id than its agent, and the order would never count as saved. HQ knows a name's files anyway |
| The weights are all files but `model.json` | No | A changed README would hide the same weights. They are the largest file |

Records of releases 1 to 3 get a generation when they are read, such that an upgrade takes no version out of service. My first formula gave two `--from` twins the same one, and a plant's
old rollback of the first then stopped the second. `TestAnUpgradeTakesNoVersionOutOfService` caught that.

The leader reads the weights of their stored files within a minute of the upgrade, so that a rollback names those too.

A generation is coarser than the set of rollbacks that the person knew of. If one plant's rollback is known and another's is still cut off, `--from` clears the files for both.
The person has declared those files sound, so I left that at first. Testers showed that it breaks the promise, and HQ now [extends a plant's rollback](bugs/plants-late-rollback-of-a-withdrawn-name.md) when it first hears of it. `TestNoOrderOfEventsBringsWithdrawnFilesBack` checks the rules against a model that has such sets and no generations, for one plant.

A node whose disk has failed still relies on epochs, to tell whether another disk of its plant has the plan. So does a node of release 3.

The cost is about 90 bytes of plan for each set of files ever withdrawn, and each withdrawn name once in each group of nodes' reports. Neither was timed.

## Two small fixes beside it

The record of the lines that a rollout has reached was added to by hand in two places, and a third way to give a line the candidate forgot it. It is now derived after every change.
A new rollout required a plant that had rolled the version back, and could never pass. It now leaves the plant out, and says so.

## What diverged plants showed

A model that had written none of the code tried the rule on processes. It held within one history. Across two, the rollback looked only at HQ's own records:

- A lost history had republished `v2` as `v2b`, after a plant's false alarm. `rollback v2` ended generation 1. Only a stop order that never settled kept `v2b` off the line, and `restore --from-plant` put it back.
  A rollback now takes the generations in diverged plants' plans too.
- The guard of the last good version looked at diverged plants only if HQ had lost the version's name. With the name known and the rollout lost, a plain rollback left a line nothing. One guard now serves both,
  by the manual's rule: refuse if no line can fall back, and otherwise name those that cannot.
- A rollback that was repeated, or taken from another history, did not name the same weights in service.
- Status called a diverged plant's lines silent, although it is HQ that drops their reports, and a plant's own rollback hid the divergence in its row.

The first stayed open at first if the plant was still cut off at the rollback. Generation 2 there may come from a person who knew of a rollback of the whole fleet, and must then stand, or from one who knew only of a plant's.
A count cannot tell the two apart. I thought that this would take the set of rollbacks that each version has overruled, but the plant's plan lists the fleet's rollbacks that its history knew.
So a rollback that the plan lacks ends every generation in that plan. The exception is files that a person has published again at HQ since: they have the same generation, so the plant's call would withdraw them
in the whole fleet, against the latest decision. If both histories rolled the files back, the one that then brought them back keeps them.

## Limits that stand

I tried to break three arguments that a known issue cannot be fixed. All hold, and their tests now assert the stated behaviour.

**A running node that a person has declared off.** A dead node and one without the plant's network both send nothing. Its line mates cannot reach it either, and stations do not talk to agents.
To wait for both would keep every rollback open during every repair. A lease would stop the node by itself, but would break the promise that a cut-off node keeps judging. So the answer names it.

**A line's only version, proven worse elsewhere.** To spare it there leaves a proven loss unmarked. To stop it leaves the line without verdicts. Marking every verdict is the middle way,
and a restart must not revive a withdrawn version, by the promise on stamps.

**The same weights under another threshold or decoder.** A fault in the weights and one in the threshold are the same command on the same state. To withdraw both takes the fallback in the
second case, which is the common one: the version before a bad threshold is its fallback. So HQ names the other, and a person decides.
