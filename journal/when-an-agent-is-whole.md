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

## What stays

- An agent that missed an import, or much collecting, waits until the other is back or revoked.
- If the agent and the nodes that answer are all put back from images while the other agent is dead, the old marks fit the old disk.
- Nodes of release 4 keep no marks.
