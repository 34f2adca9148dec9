# When a site agent's answer is whole

**Problem.** Each reader had its own test, and most were latches: an agent that had once copied the other stayed complete. Testers got exit 0 from a `find`, a list and a backup that lacked what the other agent had. The one strict test, for a rollout's references, stopped all rollouts once an agent restarted alone.

Nothing here was measured. The options were weighed against the testers' cases.

## Answers to people

An answer is whole only if every unrevoked agent was heard at the last try, and no damage awaits its repair. Otherwise it has all that the agent knows, and exits 3. A reader asks before and after it reads: a repair may end meanwhile, and the reader may be the first to meet the damage.

At first each store spelled this out for itself, and they differed. [Mappings](bugs/list-of-mappings-stays-whole.md) kept a latch, and [references](bugs/damaged-catalog-passes-for-whole.md) ignored damage. Now `peers.Set.Whole` is the rule, and a store only says whether it has damage and how its last copy ended.

| Reader | What it adds to the rule |
|---|---|
| `find`, the feed, the lists of references and mappings, and the sweep of images | Nothing. The references also wait for their first copy of the images |
| `tune` and the queue | The counts must have caught up. The queue is also whole if all its lines' nodes answer, and reads no log that could be damaged |
| A backup | It asks all three stores, and also about held passes and records deleted for room |
| A trace or an export | It does not ask. The nodes number their blocks, so its account proves what is there without the other agent |

## References for a rollout

The same rule would stop rollouts whenever an agent dies.

| Option | Why, or why not |
|---|---|
| A marker on the agent's disk | [Failed in an earlier release](bugs/lone-agent-offers-part-of-a-set.md): an old disk has it too |
| HQ keeps how far the catalog has come | Weighed. Each collected image follows one label, so the figure would tell HQ of single parts, and cost a commit |
| **The nodes keep it** | Built. It stays in the plant, and a rollout needs the nodes anyway |

A mark has the end of the agent's own log, hashes of the latest imports and removals, and each line's number of collected images. An agent that starts alone asks the nodes, of which half must answer. It hands out sets if its log reaches its own newest mark, and it has the edits and nine tenths of the images of both.

A hash of the whole catalog would be shorter. But an agent that dies under load takes its last few collected images along, and the other would then never match it.

## The random test

`TestAnswersAndBackupsUnderAllFaultsAtOnce` mixes the steps of the older random test with flipped bits, slow disks, restores, a second model name, and wrong clocks on one agent and two nodes. It knows which facts some agent's disk still has, and every answer that claims to be whole must have those. At the end it restores each backup that passed for whole, about twenty a seed. It runs real ledgers, journals and libraries in one process, and no mappings. A slow disk is an agent's lock for writing, held for 350 ms, and a node's late answer to a label's copy.

Each check was seen to fail, on seeds 1 to 4:

| Taken out | The check that failed | Seeds |
|---|---|---|
| A crash leaves a gap | Traces | 1 of 4 |
| A trace names the damage that it is the first to meet | A last trace, which accepts no earlier gap as an excuse | 4 |
| Labels are partial beside a silent agent | Finds | 4 |
| The feed is partial after damage | The feed | 1 |
| An unknown cursor leads to the oldest record | A reader with a cursor | 4 |
| A list is partial beside a silent agent | Lists | 4 |
| A backup that meets damage fails | Restored labels | 2 |
| A backup fetches the images that its disk lacks | Restored images | 2 |

Seeds 1 to 349 found [overlapping files](bugs/overlapping-files-lose-records.md) and [a gap that ended early](bugs/retired-nodes-gap-ends-early.md). Seed 329 was the check's own fault: a part and a restart fell within one millisecond. After those fixes, seeds 230 to 349 passed, and so did 200 seeds of the oldest test and 100 of the second. Timing differs between runs, so a seed does not always fail again.

## What stays

- An agent that missed an import, or much collecting, waits until the other is back or revoked.
- If the agent and the nodes that answer are all put back from images while the other agent is dead, the old marks fit the old disk.
- Nodes of release 4 keep no marks.
