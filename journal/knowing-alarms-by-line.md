# An agent knows a line's alarms only while it hears the line

**The problem.** Three known bugs called a line `ok` after it had failed a challenge: [a line that is off](bugs/stopped-line-loses-its-alarm.md), [the only agent's death](bugs/idle-line-loses-its-alarm.md) and [two new agents](bugs/new-agents-vouch-for-each-other.md).
`KnowsAlarms` was one flag for the plant. A timer of 9 or 36 s set it, and so did any answer of the other agent. HQ then dropped whatever that agent did not list.

**The rule.** A line is known for 10 s after a node's call, or for what is left of that at the other agent. HQ keeps the saved alarms of a line that no agent knows. MQTT says nothing of such a line where it would have said `ok`.
A new alarm is reported, and a failed challenge answered, once a node or the other agent has it. After 8 s both go ahead, and the answer says that one machine has it.

| Option | Why not |
|---|---|
| A line stays known once heard, as first proposed | An agent that was frozen or cut off has missed as much as one that was dead |
| The first node's call makes it known | That node may have been off when the alarm began. And each model name has a call of its own, so calls now list the names with an alarm |
| Wait for every node | One dead node would take `ok` from a sound line for good. The agent stops waiting once another node has called three more times. This is the one wait that no receipt can end |
| Publish `ok: false` while unknown | A PLC may stop a sound line at each restart of an agent |
| Only keep HQ's saved alarms | Nobody could then accept the alarm of a line that is off. Agents report the ends that they have seen, with their ages, and HQ takes one that is later than the last report of the alarm |
| Call the nodes when a challenge fails | It saves at most 3 s of a manual step, for a new route. A node calls again at once when it learns of an alarm, which halves the wait |
| Warn at HQ of every unknown line that runs | Webhooks would hear of each line that is switched on. HQ gets the warning only after an agent's start, and the plant's status always |

These were reasoned through, and only the rule above was built.

**What went wrong.** The first test on real processes passed on the old code in one of three runs: its second agent had no watch on disk, so the old timer was 36 s. It now waits for that file, and fails there with HQ's alarm gone.
The first draft let a dead agent's last report overrule the living one for as long as it counted as fresh. A report now shows the lack of an alarm only within 7 s of the plant's newest.

**Cost.** With one agent, a failed challenge's answer and alarm come up to 3 s later. After an agent's start with the other dead, `ok` comes up to 3 s later, or about 12 s beside a dead node.

**What stayed at first.** If the only agent that had an alarm is dead, and so is every node that had it, no machine in the plant knows of it, and a node that missed it ends it.
An agent that is frozen for under 10 s believes its old alarms until the next call. If an agent restarts before HQ has heard of an alarm's end, HQ keeps that alarm until the line runs again.

## What a tester found

A model that had written none of this tried it on real processes. All three cases above showed, and are mended.

- **Two cabinets, each with an agent and a node, were down in turn.** MQTT said `ok` after 10 s, and HQ dropped the alarm that it had saved. So one machine did know. An agent now vouches for a line only if it has heard the other agent or every node, in maintenance or not, within 10 s. Otherwise HQ keeps the line's alarms, and the agent shows those from HQ's answers. It never reports them back, or neither side could end one.
- **An alarm was accepted during a cut, with its line off, and the agents restarted.** HQ kept it, while `accept` answered "no alarm". The agent now shows it, and a second acceptance ends it. An end is repeated only until HQ's answer lacks the alarm, so that it cannot end a later one under a new leader.
- **An agent that had been frozen for 6 s** published `ok` for 0.3 s over the other's alarm. What it knows now lapses with a pause of over 4 s. That alone changed nothing: the publisher also sent the status that it had read before the freeze, and now reads again first.

Reading found two more: HQ kept the alarm of a model that an idle line no longer listed, and a line that only the other agent heard lapsed before each question.

Two other rules were reasoned through. Withholding `ok` while a cabinet is down may stop a sound line for days. Ending an alarm only by a witnessed end leaves a false one after a cut with a power failure.

**Cost.** One small call between the agents every 2 s. With a cabinet down, an alarm whose end neither HQ nor the running agent has seen must be accepted again.

**What held.** A failed challenge beside a frozen or split agent, and an alarm through an upgrade of HQ and of one agent, beside nodes of release 5.

**What stays.** A plant that cannot reach HQ has no such witness. Spares with empty disks count as heard. A cut between an agent and its line still takes 10 s to show.

**A second tester,** also a model, found that a recalled `frames_faded` marked no pass: 830 of 830 were unmarked while the watch said that all were. The nodes now hear of recalled alarms on frames.
Two more cases were mended later, each by a fact that HQ now keeps with the alarm.

- **A recalled alarm returned with its machines.** An end names the failed challenges that it follows, and HQ did not know their ids. An id is a hash of the parts, so HQ gets the challenge's time instead, as a name. Ending all failures before the acceptance's time would have compared two agents' clocks.
- **An alarm ended when the dead node left the fleet file,** since that no longer counted as silent. HQ keeps a digest of the line's nodes. Once that differs, only both agents together, or a seen end, can end the alarm. An agent's own memory of the node would not have outlasted its restart.

A replica of release 5 drops both fields, which only brings these two cases back.

One alarm stood through three runs of 200 s with random kills, freezes and changes of leader, and others through old disks, restores, an upgrade and the way back.

**A later tester,** also a model, killed an agent and a node under a failed challenge, on real processes, and took that node out of the fleet file. The alarm stood until it was accepted, also in an upgrade from release 5. There it stayed ended when the old agent returned.
