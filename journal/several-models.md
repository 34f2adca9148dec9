# Several models on a line, at HQ and in the agents

## The problem

A line had one model. Three cameras needed three pretend lines, and a change of part number took a fleet file and a rollout, so a cut-off plant could not make one.
The target was 3,000 nodes with 2,000 model names, 100 listed and 8 in use on each line, and 100 rollouts at once. That is 60,000 tracks, of which 92% are parked.

## One decision that saved most of the work

Version names stay unique in the fleet, and each belongs to one model name. So whatever was keyed by a version or by a rollout's epoch needed no change: HQ's word, holds, tallies,
stop orders, the gate and every command. Only what was keyed by a line did: releases, paces, a rollout's places, and a node's report.

## Storing tracks

| Option | Why not |
|---|---|
| One list for each line, filtered by name. The code had this, for one name | Each question about a track reads the lists of the line's other 99, and a list can no longer be shared by the lines of one patch |
| One map by track | States are immutable, so each line that takes a release copies 60,000 entries on every replica |
| A view of the state that shows one name, so that no rule changes | Nothing would tell a view from the whole, and a rule that got the wrong one would compile |
| **A map by name, and then by line** | Chosen. A change copies 2,000 pointers and one name's lines. Its JSON is flat, and the default name's keys are the lines, so stored data needs no migration |

Only the last was built. Rules now take a `TrackID`, and the compiler found each caller.
It could not find the one rule that took a version and a line: a rollback cancels the rollouts that would fall back to its version, and did so for every name on those lines.
That was on the main branch for half an hour. A model found it by reading each loop over the running rollouts.

## Parked tracks cost nothing

A node reports a track only while it is loaded or asked for. HQ's word, its look for taken releases and status all go by those reports. Two things follow.

- The word used to say "any line may start v" unless it was withheld somewhere. Parked tracks are not weighed, so one that woke in a freeze would have had that word. For a named model the word now always lists its lines.
- A parked node confirms a rollback by listing the withdrawal as saved, which needed no new message.

Three things still read every track: applying a fleet file, making a plant's plan (that plant's tracks), and the first status and step after a withdrawal or a fleet file, which rebuild two indexes.

## Waves

A parked track can give a gate no evidence. The first idea was the place that a line gets when it joins too late, one past the last wave. That is wrong twice: the promotion would wait for
the parked line's change window, and a plant that finishes early would give it the candidate live. Parked tracks have a place after the promotion.

Such a track must be tried in shadow when it next runs. A hold for each at the promotion would do that, but holds are one list that many rules walk, and there could be 55,000.
So its release has a flag, `Untried`, and is no offer. When HQ hears the track in use, one change clears the flag and records the hold. A cut-off plant therefore keeps the old version, as with any offer.

A wave needs the required nodes of all earlier waves to show the candidate. With changeovers, that would need all those lines to make one product at the same moment. A required node that makes another
product now counts like one that is off shift: it must be fresh and current, and its own wave still needs its line's parts, soak and labels.
That let a node count which had never run the candidate: [it must now have done so](many-names-in-the-lab.md).

Where a file's wave has no running track, we considered dropping it. That would drop its approval too, or make a wide wave the first. It stays, with no required node, and the wave before it decides, as after an excuse.

## The agents' stock

An agent fetches one version at a time, so a version that HQ had lost would have stopped every later one, of any name. One that has failed through ten answers from HQ now goes to the end of the queue.
Counting answers, and not time, keeps a cut link from reordering anything. What a short disk has made an agent drop is not fetched again for a parked name in that boot: dropping it makes room, and room would start the download again.

## The plan

The first design was a table of releases with a bitmap for each line, and digests only for stocked files. Digests are most of the bytes, and a release without one cannot be loaded.
So a named track's list in the plan simply ends at its fourth sound release, which needs no second encoding. HQ's own list is whole, so rollbacks bring older releases back into the plan.
The default name's list is whole too, for release 3. The cost: a node that is four releases behind its line must load a newer one before it can obey the plan.

| A plant with 25 lines, 220 names and 2,500 tracks | Compressed |
|---|---|
| One release each | 47 kB |
| 50 releases each, whole lists | 1,925 kB |
| 50 releases each, shortened | 153 kB |

Every epoch still gives every plant a new plan, whichever name changed. A plan has only the withdrawals of names that its plant has had, so a replica's suspension of any other would never be settled there. Any later plan settles it.

## What it costs the leader

`go test ./internal/hq/tracker -run - -bench Names`, one run on four cores of a busy machine. All 100 rollouts are in their first wave, and no plant sends counts, so a step in production costs more.

| | Time |
|---|---|
| An exchange with 125 nodes' reports | 0.45 ms |
| A step; the first after a change | 0.9 ms; 22 ms |
| Starting a rollout; a rollback | 7 ms; 7 ms |
| One plant's plan | 5 ms |
| Status of the fleet | 122 ms |
| A snapshot, of 6.3 MB | 120 ms |
| The first fleet file, with 2,000 first versions | 0.74 s |

The last took 8.4 s with a patch for each name, since each copied the records of all versions.

## Upgrades

A node of release 3 answers 404 for any name but `inspect`, and its agent stocks no other. So a line may first list names only when
each of its enrolled nodes and its plant's agents has said that it serves them. An agent of release 3 drops that field from its nodes' reports.

## Small changes

A version that changed one line's threshold took the usual canaries, on which it was the old version and so passed. HQ now keeps each version's digest without its overrides, and a hash of each override.
The other way was for `model tune` to record its scope, which would miss a folder that a person has edited, and an override that was taken away. Stores already copy the chunks that they hold, so `model tune` was at first a download, an edit and a publish. That took the weights through the operator's machine twice.
It now edits only `model.json`, and a replica joins that to the files on its own disk, as an upload to itself. The edit stays in the command, since HQ may not import the runtimes.

A model that had written none of the code found the same fault one step on: after one line had its own threshold, a change of its plant's or the model's took that line as the canary.
So the digest leaves out every threshold, and each hash is of the thresholds in force in its scope, as a node works them out.

An emergency ends with its rollout. If its late offers kept it, a line that was cut off could change in another freeze, months later.
