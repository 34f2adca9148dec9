# One account of the fleet

## Problem

Five files each decided whether a node was well: the fleet view, the gate's required nodes, a rollback's progress, the metrics and the
plant's own status. All but the last called a report fresh for `health_max_age`. Every end-to-end test shortened that to 8 s, so nobody saw what the
default of five minutes did:

- A dead line and a cut plant stayed green for five minutes, and a dead canary soaked through a whole default `min_soak`.
- `rollback --wait` asked only the nodes in the fleet file, and only lines that still listed the version among their three newest.
- A new leader counted no node on the bad version, because it had heard none.

## What we built

Package `account` takes what is intended and what was heard, and gives a row for a node, a line or an agent. HQ and the agents gather evidence
differently (beacons, or a poll's arrival) and share the judgement.

We first meant to build one table for the whole fleet at each step. But the leader steps up to 100 times a second under the lock that reports
need, and a step looks only at required nodes. So rows are made on demand, by value. We did not build the table.

Rows are not free. `BenchmarkLeader` has 30,000 required nodes; we ran it three times, in turn with the first version, on 32 cores under a load of about 80.
A step took 17 to 22 ms where it had taken 4 to 7, and a status 52 to 59 ms where it had taken 20 to 30. That includes the gate's new soak for each line, and
a row for each line in the status. A profile shows map lookups and copies of reports. Our first rows looked each node up three times and its line's
version once for each node; sharing those took a profiled step from 23 ms to 13 ms.

## How long a report counts

A live node's report can be 16 s old at HQ: its beacon waited up to 3 s at the agent, its poll is held for 10 s, and the report waits up to 3 s
for an exchange. The limit is 20 s and three round trips.

| Source of the round trip | Outcome |
|---|---|
| The age of the agent's beacon on arrival, which needs no new field | It includes the 3 s pause between exchanges, which makes the limit 29 s on a fast link. Dropped on paper |
| The agent times its own exchange | Chosen. It is one machine's duration, and is capped by `health_max_age` |

Counts keep `health_max_age`, since they wait for journals to be shipped.

A wave's soak could have advanced only up to the oldest report, which never counts silence. That would lengthen every wave by up to 16 s. Instead
a line soaks on while its reports are fresh, and loses the whole silence when one runs out.

## Three kinds of unknown

"Unknown is an alarm" was our first rule, and gave false alarms.

| Case | Why it looked dead | Rule |
|---|---|---|
| A new leader | It has heard nobody | Unheard for less than the limit is *awaited*: it proves nothing and alarms nobody |
| A link is cut | Nodes' reports run out up to 13 s before their plant's, so lines seem to die in a plant that is in touch | A node is *down* only if its plant went on reporting for a whole limit after the node's last report |
| A link returns | The plant is heard up to 10 s before its nodes are | That time counts only since the link's last gap |
| A plant is not built yet | It is silent for months | No enrolment means *not built* |

The last rule failed a metrics test at once: an HQ with no enrolments called all 240 plants unbuilt, and raised nothing. That is just how an HQ
looks that was founded again under a running fleet. So an HQ that knows no machine, or has ever been behind, takes nothing for unbuilt. What remains: an HQ
put back to before a plant was built, which has not yet noticed, does not wait for that plant while it is cut off.

## Who may have a version

A line's list of good versions says what it should have, not what a cut plant has. A version that was ever good now counts as possibly present on
any line that has had a later release. That waits for more lines than need be, but those confirm within a second if they are connected.

## Plants that leave the fleet file

They used to get no plan, so they kept their tokens and their version for ever. Sending revocations in HQ's unsigned confirmations would not
survive an agent's restart. They now get an ordinary plan with no lines. HQ keeps the plant's last settings for it, because the default
retention could delete records.
