# Totals and clock warnings wait for receipts

## The problem

Two totals that are worked out apart can differ by single labels, which HQ must not learn. An agent ruled that out by silence. [After an image](bugs/agent-from-an-image-shows-single-labels.md) it believed the first node that it heard, also one on a new disk.
[Beside an agent that it could not hear](bugs/agents-that-are-apart-show-single-labels.md), it took a leader that had never heard that one for proof that it had told nothing.

## Options

| Option | Outcome |
|---|---|
| HQ commits each agent's serial number of totals | Weighed. It ends every case, if a total leaves only after the commit. That is up to one commit a second for each of 48 agents, in the path of the gate's evidence |
| Without the leader's word, the record is lost | Weighed. After a power cut with the lines off, HQ would get no label of an earlier part. [That was once reported as a bug](bugs/restarted-agents-tell-no-labels-while-nodes-are-off.md) |
| **The leader says what it has heard, and for how long it has listened** | Built. It commits nothing |

A leader that has heard an agent's earlier boot has heard its last report, so its serial number settles whether the disk is old. The agent waits for HQ's first answer, which costs nothing, since totals go only there.
A new leader [needs the log](#a-new-leader) for that. Numbers begin at 1, so a node's 0 on a new disk vouches for nothing.

For the other agent, the answers form a chain. A gap in it, or a leader that came during one, means that the other may have told totals until then. Hours and days with parts from before that get no total until the other has been copied or revoked. Later ones do.

## The cost

If one agent is dead, and the other restarts or is cut off while the leader changes, the rests of the last three hours wait for the dead one. So do late labels of older hours. The plant's own watch has them all.

## A new leader

At first a new leader left the answer to the nodes. An agent from an image then went on if its nodes were off, were put back too, or had shipped nothing since. In the plant, that looks exactly like a restart, so only HQ can tell.

| Option | Outcome |
|---|---|
| Commit every agent's number every few seconds | Weighed. It misses an image from the leader's last seconds, and every plant copies each entry of the log |
| Tell each number to all replicas | Weighed. It triples the reports, and a restart of HQ forgets them |
| **Commit the number when the agent falls silent** | Built, in `hq/serials`. A working fleet commits nothing |

After 7 s of silence the leader commits the agent's number as final. Before it takes a higher one, it commits that the number is final no longer. So a new leader has the exact number or none, and with none the record begins again. Nodes can still show that a disk is old, but no longer vouch for it alone, and the wait of 20 s for them is gone.

An existing test of a whole fleet showed that a closed HQ must listen too: its plant was cut off at the instant that HQ opened, restarted, and never told a loss.
A boot that has had no answer vouches for no later one. A record that begins again leaps ahead in its number, or a second image could pass for newer than it.

The cost moved to the safe side. If an agent and HQ's leader die within 7 s of each other, or the agent restarts while HQ is down, its [record counts as lost](what-has-left-the-plant.md#a-lost-record). At level 0 nothing is committed, so any change of leader during a restart does that.

## A node's clock

[One late shipment looked like a slow clock](bugs/late-first-shipment-looks-like-a-wrong-clock.md), because a boot's first counted at once: an idle node sends no other. The agent now asks such a node to ship again, and the first counts like any other.
A clock that is behind is therefore reported ten seconds later.

## What a tester found

A second model killed both agents during a wave, started one, and sent it 2,400 labels of earlier parts. HQ said "p01 has no labels yet" until the other agent was back. So the cost above was understated: not only the rests waited, but every label of an earlier part. Release 5 did the same.
The agent waited for the other's record, to rule out an old disk, although it now had receipts for that. Where both the leader and a node know its number, it no longer waits. The same run now shows the labels at HQ.

One receipt would not do. The other agent may have told a total that this one never reported, and an idle node's number may be old. So it still waits under a leader that is new since its restart, and for hours from before the other's death.

That delays only what HQ decides from all plants' counts. With the line running, both releases promoted a better version in about 70 s under a new leader, and rolled a worse one back in under 15 s. With it stopped, the plant rolled back a worse one on labels that HQ had not seen.

An agent from an image showed no changed total, with its nodes from images or under a new leader. An idle node whose clock was ten minutes behind was reported after 12 s, and a shipment to frozen agents raised no warning.
