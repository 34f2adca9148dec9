# Telling the plant's systems through MQTT

## The problem

Nothing told a PLC or an MES that its line had fallen back, was held or had gone blind. They would have had to poll an agent's HTTPS API with a token, and choose between two agents.
Webhooks come from HQ, and so stop with the link. Plants already have a broker.

Publishing is easy. The hard parts are two agents with no leader between them, retained messages that outlive their truth, and a broker that is slow, dead or empty.

## The decision

The agents treat the broker as they treat everything else: as state to reconcile. Each subscribes to its own topics, and publishes only what the broker lacks. A new connection knows nothing,
so an empty broker needs no case of its own. The broker's order of messages settles who speaks, and the agents exchange nothing new.

Only the chosen design was built. The others were weighed on paper, and have no numbers.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Protocol | MQTT 5, on Paho's `paho.golang` | 3.1.1 has no expiry, so two dead agents would leave "serving" for ever: a connection has one will, and a plant has many lines. It also acknowledges a message that an access list drops, which loses an alarm without a word. Subscribers can still use it |
| Reconnecting | A new client each time | `autopaho` and its queue would send old states after an outage |
| Two agents | The one that last spoke keeps the line, until it is gone or knows less | A topic for each agent leaves the merge to a PLC. An election over the plant's network picks an agent that may not reach the broker. One client id for both makes them throw each other out |
| Alarms | A retained topic for each spell, from a log on disk | Standing alarms alone lose one that comes and goes during an outage. A queue of events loses them when the agent returns to an empty broker before the subscriber does |
| One alarm, two witnesses | The second agent waits 5 s, and takes the first's id. An end is never undone | An id from the time differs between agents, and one from the kind cannot tell two spells apart |
| Verdicts | The ledger is the queue. Agents publish which runs of each node's blocks the broker has had | Both sending doubles everything. A standby that starts "a minute back" guesses, and loses what only it had. Cursors cannot be shared, since each agent's log has its own order |
| A verdict's message | One for each block | One for each part is 50 times the messages and acknowledgements on the lab below, and a block already has an id |
| Commands | Live ones only, run by both agents | A persistent session or a retained command would prepare last week's product. The nodes already take repeats |

`prepare` needs no token, like the same call on the camera port: it lapses, and unloads nothing in use. Rollbacks and acceptances are not offered, since the audit needs a name and a broker gives none.
`verdicts` is off by default, because an agent cannot see a bridge that carries part ids out of the plant.

## What the trials showed

Each ran once, with Debian's Mosquitto 2.0.11 and its clients on a lab.

- One line went through a frozen agent, a killed one, one cut off from its nodes, a wiped one, a frozen broker, and a stopped broker with both agents restarted. Of 7,378 traced passes none was missing.
  Three of 302 messages came twice, at the wipe. A silence that began and ended without a broker was told once.
- **My wrong guess** was that the other agent could simply overrule one that had lost its nodes. It did, but for 220 ms the line was `unknown` and `ok` was false, which is enough for a PLC to stop it.
  The agent now repeats its last status as a handover first. A line that is really silent is told 2 s later for it.
  The same faults then gave no such blip, and none of 7,330 passes was missing. This time 14 of 304 messages came twice, most as the cut healed, and the silence came twice under one id.
- By reading, and not by a trial: the ledger does not sync each record, so after a power cut a fresh cursor could lie past its end. The saved one is therefore a minute old.
- [The manual](../docs/performance.md#verdicts) has the figures for 30 lines. Nearly all of a verdict's delay is its wait on the node for a block to close.

## What a second look found

A model that had written none of the code ran these on labs of one line, once before and once after the fix. The cursor held across four sealed files and a restart: none of 1,265 traced passes was missing.

A new agent copies months of records, and must not publish them. It first left out all that the nodes' clocks dated before its start. I knew that a slow clock could hide verdicts. The rule also lost them with every clock right:

| A new agent, and | Traced passes that the broker never got | Now |
|---|---|---|
| Its mate is dead, and the nodes are an hour behind | 140 of 183 | 0 of 189 |
| Its mate is dead, and the line ran for 20 s with no agent | 98 of 238 | 0 of 231 |
| Its mate is replaced too, while the broker is away | 72 of 281 | 0 of 290 |

| Option | Why, or why not |
|---|---|
| Correct each block's time, as the ledger can | It mends only the first row |
| Publish all that `progress` lacks | After an empty broker, that is every record of the retention |
| Leave out all that comes from the mate | It leaves the third row |
| **The mate says which blocks of each page it still owes** | Chosen. The rest are noted in the new agent's history, as stretches of its own log |

Every doubt now costs a repeat. A sealed file comes whole, so one that the mate's cursor lies in is owed whole, less what `progress` lists.

Two untrue alarms came to light too:

- Agents that thawed after 35 s heard each other before their nodes. They told of a `silent` alarm on two sound lines, and ended one that still stood. A silence now counts only 5 s after the agent's own freeze or isolation has ended.
- On a line that stood, a corrected announcement took the slots of the mistaken one. The answer was `ready`, but the status was `stopped` with `ok` false, since the first names had no slot. That lasts until a part comes, or ten minutes,
  and a PLC that waits for `ok` sends none. A name without a slot now fails its line only when its parts come.

## What it costs

Each agent takes its account of the plant four times a second, and does not see a condition that lasts less than that. The manual lists the cases that repeat an alarm or a verdict.
