# The leader at 30,000 and 100,000 nodes

The targets were one core in the leader's busiest second at 30,000 nodes, and two cores and 1 GB at 100,000. Release 1 had shown 1.6 to 2.0 cores,
and a step of the leader had since become three times dearer, so we expected the step to be the trouble. It was 2% of the CPU.

## The old figure measured an easier fleet

It came from real nodes with traffic on 5% of lines, so 95% of lines sent no counts, and no page was open. The stand-ins of `lab bench commands` were easier still: one
agent a plant, one poll, one line's counts. We gave them two agents, a poll on each replica, counts for every line, and the real agent's rules for what to send and when.
With a page open, the same code then took 9.8 cores in its busiest second.

## What we changed

Each row is one run of `lab bench leader --plants 240 --nodes 30000` under `perf`, through the waves. All but one ran on a 32-core machine under a load of 15 to 160, so they show direction only.

| Step | Mean cores | Busiest second | What the profile then showed |
|---|---|---|---|
| As it was | 4.3 | 9.8 | Decoding JSON 34%, collecting its garbage 30% |
| Group alike nodes, pace counts, halve the exchanges | 2.1 | 3.6 | Garbage collection 30%, HTTP/2 and scheduling 31% |
| Fewer exchanges again, the page without JSON, four cores for a replica | 1.4 | 2.5 | |
| The same, on a quiet machine of family 25 | 1.2 | 2.0 | Decoding 24%: all agents sent their counts in the same second |
| Counts in turns, a faster decoder, shared rounds of Raft, plans left to followers | 1.2 | 1.9 | Nothing above a quarter. The load was above 100 |
| A gap of 2.2 s, not 1.3 | 0.95 | 1.6 | Garbage collection 31% of the peak. The load was above 100 |

**Groups.** A plant's nodes say nearly the same. Decoding one exchange of 125 nodes, on one busy core:

| Form | Bytes | `encoding/json` | The decoder of `json/v2`, with the old rules |
|---|---|---|---|
| One by one | 34,235 | 852 µs | 212 µs |
| In nine groups | 7,747 | 149 µs | 67 µs |
| For comparison, the counts of 25 lines | 17,081 | 320 µs | 143 µs |

We kept both gains. A binary format was not built: the lab's checkers read what leaves a plant, and so can a customer. Sending only what has changed in a report was not built either,
since it needs state on both sides, and groups need none. An agent groups only for a leader that asks, because release 1 would take its nodes for silent.

**Counts.** Every busy line's counts change all the time, so every exchange carried them all, although the gate looks at a large fleet's only every few seconds. Now they wait in proportion to their
number, and the dates that vouch for them wait too. Our first rule was a pause after each sending. All agents begin a wave together, so they stayed in step, and the peak was as high as before. Each now has its own phase.

**Plans.** Signing 1,000 plans took 0.76 cores in one second, on each of the three replicas. Every agent polls every replica, so the leader can leave a new plan to the followers and
answer its own polls over the next seconds. Orders and withdrawals do not wait. The followers still have that burst.

**The page** called the API within the process, and so wrote and read 30,000 nodes as JSON. It then copied the list five times.

**Enrolment** searched all machines for each applicant's key, twice. At 50,000 machines, 400 such searches at once starved Raft on a busy host, and HQ went through 58 terms. It now searches once for a batch.

## Result

Both CPU targets are missed. On a quiet machine of family 25 the busiest second took 1.44, 1.34 and 1.17 cores at 30,000 nodes, against 6.82, 6.35 and 6.57 for release 1 in turn with it.
Release 1's replicas had 32 cores to spread over, and today's four; we did not measure how much of the gain is that. At 100,000 nodes it took 3.2 and 3.3 cores, with means below 2.
Memory there reached 1,124 MB in the first run and 1,338 MB in the second, on the same lab. We have not found out why it grew, or whether it goes on growing.
[The manual](../docs/performance.md#hq) has the table.

## The price

Most of what remains is the fixed cost of an exchange, which only fewer exchanges lower. So `rollback --wait` returns up to 2.2 s later at 240 plants, and 3 s at most, and each wave starts as much later.
Nodes switch as soon as before. Up to 24 plants, the pace is unchanged.

## Not done

| Option | Why not |
|---|---|
| Cap the leader at one or two cores | It meets any such target by definition |
| Only one agent of a plant reports | It would halve the work, but the other must then notice its death, and today neither waits for the other |
| Exchanges on a stream, as within a plant | It would remove much of the fixed cost. The link's handling of proxies and dropped connections would have to be redone for it. This is the next thing to try |
| `GOGC=100` | It halves the number of collections, but one still falls into the busiest second, and memory has a target too |
