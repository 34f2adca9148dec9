# A slow source says so

## The problem

One node wrote to its disk at 1 MB/s. A rollback needed a model of 600 MB that only the agents had. Another line, whose machines were all sound, was still on the withdrawn version after 311 s,
and had given 12,381 verdicts with it. Status said "is downloading the model" of the slow node and of its readers alike.

A reader left a source that was slow, unless that source said that it was waiting itself. That was meant for a relay behind a slow link. A relay that waits for its own disk sent the same frames.

## Options

These were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| Never wait for a relay once an agent has the whole model | Every rollback would then come straight from the agents. 200 nodes and 600 MB are eight minutes on two ports of 1 Gbps |
| A reader leaves any source under 8 MB/s while another is ahead | All nodes behind the slow one see the same rate, and leave at once, mostly for each other. Under a `lan_cap` the whole plant does |
| A relay sheds its readers when it gets under 8 MB/s itself | That feeds itself. The readers crowd the agents' ports, get slow, and shed theirs |
| The agent ranks nodes by their progress | It cannot tell the slow node from those behind it, or from one that started late, and two agents that rank differently can make a ring |
| **Each download measures its own machine** | The slow machine is the only one that knows |

## The rule

A download looks twenty times a second whether it is in a call to its disk, and how late it was woken. If that is 80% of half a second, and it gets under 60 MB/s, its machine holds it back.

- Its wait frames then state its rate, in a word that release 5 skips. A reader puts such a source last, and looks again every 3 s if it has found no better one.
- A reader that is busy for half of its own time stays. Otherwise a plant whose disks are all slow would end up at its agents.
- The agents lay out the tree again without that node as a feeder, at most four times for a version. Feeders still stand earlier in the roster, so there is no ring.
- An agent that is held back leaves the link to the other, once that one has begun to pull.
- Status names the machine.

## Figures

Each is one run, on four shared cores. `strace` delays each of the machine's calls by 100 ms, unless the row says otherwise.

The rollback above: the sound line served the old version after 5 s, and after 6 to 8 s without the slow disk.

A rollout of 100 MB to nine nodes over 100 Mbps, before the tree's new layouts were added. Release 5 took 26 to 97 s with a slow first node or second agent, in another tester's runs.

| Fault | The last sound node has it, s | Bytes on the link, over the model's |
|---|---|---|
| None | 8.4 | 1.008 |
| The first node's writes | 8.3 | 1.008 |
| The same, by 25 ms | 8.4 | 1.007 |
| The first node runs 10 ms in every 510 | 8.5 | 1.008 |
| The second agent's writes | 8.7 | 1.007 |
| The fetching agent's writes | 8.7 | 1.014 |
| The fetching agent runs 10 ms in every 510 | 9.6 | 1.009 |

A rollback of 100 MB to 14 nodes with ports of 250 Mbps, where the ports are the limit. Seconds until the last sound node has it:

| Slow | Readers leave | Also new layouts, and reads are measured |
|---|---|---|
| Nothing | 6.9 | 7.8 |
| The first node's writes | 10.5 | 9.0 |
| An inner node's writes | 10.2 | 8.2 |
| Both top nodes' writes | 10.8 | 8.5 |
| The first node's writes and reads | 12.4 | 8.8 |
| Only its reads | 13.6 | 11.0 |
| An agent's reads | 8.5 | Not run |

The second column ran two labs at once, which is probably why its first row is slower.

## A wrong guess

I expected that readers who leave would be enough, and on a link of 100 Mbps they are. Where the ports are the limit, the neighbour that takes them in has three readers, so its part of the tree took 1.5 times as long.

## What it costs, and what is left

A download wakes its process twenty times a second. A relay of release 5 says nothing, so its readers wait as before. So do those of a relay whose port is slow only inwards, which I did not try.

## What a tester found

All figures are single runs on heavily loaded cores.

**Two agents that were starved by turns passed the link to and fro.** Each ran 20 ms in every 420 for a second or so, and then freely. An agent now takes the link only once it has kept up for 5 s. With 30 MB over 20 Mbps and a round trip of 100 ms:

| Build | Seconds, two runs | Bytes on the link, over the model's |
|---|---|---|
| Release 5 | 30, 29 | 1.01, 1.01 |
| The rule above | 37, 43 | 1.10, 1.11 |
| With the 5 s | 31, 32 | 1.02, 1.01 |

With one agent starved, both starved all the time, or both disks slow, the link carried at most 1.05 copies. Six nodes whose disks were all slow took 24 s, against 23 s with release 5.

**`TestPrefetchYieldsToTheCanaryPlant` had failed once on overloaded cores.** A prefetch gets what the canary plant leaves, and starved agents leave much. With both of them running 100 ms in every 500, the canary plant got 9.6 Mbps and the prefetch 5.8,
which fails the test. Release 5 gave 5.6 and 9.8. So the rule above is not the likely cause, and the test now runs in virtual time, where nothing starves. I had suspected that a pause moves a plant to another replica, which has its own meter. Pauses of 5 s did not show that.

**During an upgrade,** nodes of release 5 stay with a slow agent that has passed the link on. That agent now writes one chunk at a time, so they took 21 s, and once 50 s, where a plant wholly on release 5 took 7 s. Such a node stays with any source that says it waits.
So a source that its own machine holds back now says that only to readers that ask for its limit, and the old ones leave it for being slow. In two runs they took 5 s, as with release 5, and the link carried 1.05 and 1.06 copies, against 1.01.
