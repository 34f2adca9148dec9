# Thirty thousand nodes

The same three replicas must carry 240 plants and 30,000 nodes, and years of history. Nothing had run at that size. All figures are
from one 32-core AMD EPYC virtual machine. Unless a run is marked quiet, other work took 6 to 24 of its cores.

## Fitting the fleet on one machine

A process for each node needs more than the machine's 32,768 pids, and two ports each are more than one address has. So a plant's nodes
share a process and a loopback address of their own. The role is unchanged. The fleet then takes about 8,000 pids and 50 GB.

Traffic on 5% of lines would let the cameras vouch for 5% of nodes. So the figure is the last switch in any node's log, and every
node without traffic is asked once afterwards.

## The rollback

We expected HQ's leader to be the limit. It never was: 0.2 to 0.3 cores and about 220 MB at rest, 0.8 cores and 280 MB through
rollouts and rollbacks, with 1.4 to 1.7 cores in the busiest second. A link carried 37 kbit/s at rest. The limit is the plants, which
here share the 32 cores that 30,480 machines would not.

| Step | Result |
|---|---|
| As it was | We stopped it 45 s into the rollout, with the machine saturated, polls timing out and HQ's followers losing their leader. |
| Steady nodes renew their confirmation less often | It settled at about 17 cores. The last switch came after 5.3 and 5.5 s. |
| The lab runs agents at the nodes' priority, on one core each (quiet) | 4.0 s twice. In the first run, half of the nodes had switched 0.6 s after the commit. |
| As an experiment, nodes that have retreated keep quiet for 1 s, not 125 ms (quiet) | 1.07 and 1.10 s. HQ's last confirmation came after 5.2 and 5.6 s, not 4.2. |

A node on a candidate polled both agents every 2 s, and each answer's beacon made it ship its records to both. On 500 nodes that cost
1.01 cores, against 0.26 at rest, which is 60 cores at full size. One short poll and one long one in turn gave 0.70. Letting a late answer
count, aged from the asking, gave 0.44.

The long tail is a contest for the CPU. Nodes that have retreated go on to fetch, verify and save the plan, and starve those that have
yet to hear. That work takes the machine about four seconds, and leaves parts late or unjudged meanwhile.

## Commands, with five years of history

The history was made through the API: 260 rollouts of three waves, about 2,500 entries. Times are medians of two, in ms, from one run
before the changes and one after.

| Call | Before | After | Change |
|---|---|---|---|
| A change with no majority | 10,002 | 2,023 | Give up after 2 s if no election is possible |
| A rollback right behind a fleet change, worst of 12 | 388 | 49 | Snapshots beside the log |
| A replica's start | 1,314 | 872 | Decode a snapshot in one pass |
| `history` | 137 | 18 | Leave out the evidence that the table does not show |
| `machine list p02` | 217 | 19 | Filter at HQ |
| `status` | 162 | 140 | The three copies of a raced call share one answer |
| `fleet apply` | 172 | 206 | The same, with no gain in time |
| The leader's peak memory, MB | 680 | 471 | Those shared answers, one copy less of a snapshot, and `GOGC=50` |

The slowest that remain are `history --limit 0 -o json` (556) and the whole `machine list` (355), which print megabytes.

**Snapshots** were encoded by the goroutine that applies entries, and written in the queue of the log's own writes. All replicas take them
at the same index, so no majority was free. Now another goroutine writes the snapshot into a new file, and the log's writer only adds
the later entries and renames it. The file's format is unchanged. With one week of history, 48 rollbacks spread over the half second
after fleet changes took 61 ms at worst.

**Renewals** were found by reading, not by measuring. Machines call one by one, so 30,000 certificates could have made as many entries
of history every six months. Timely ones now go fifty to an entry. The benchmark's history has no renewals.

**Empty YAML values** each make the parser copy the rest of the file, in `{a, b}` and as much in a list of `- a:`. A bound on one mapping's
width would have missed `[{a}, {a}, ...]`, so the bound is on empty values in the whole file.
