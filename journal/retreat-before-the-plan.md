# Nodes fall back before the plan reaches them

[Stop orders](stop-orders.md) have since replaced both the retreat and the hush.

## The problem

At the baseline the command was done after 20 ms, and the last bad verdict came after about 780 ms (750 nodes on 8 cores). In between, each agent
synced the plan and sent it to 125 nodes, and each node checked its signature, parsed it, switched, dropped both polls, polled again, synced, and
polled again. A profile put all of a plan change at about 8 ms of CPU a node. The switch itself is a pointer, and the nodes that had made it were
taking the cores from those that had not.

## Options

| Option | Result |
|---|---|
| Make the plan cheaper: a slice for each line under a Merkle root | Not built. It keeps the agent's sync and the signature on the path, and nodes could no longer show a whole plan to an agent that has lost its disk. |
| A framed stream in place of HTTP/2 | Not built. HTTP/2 was about a sixth of the CPU in a burst, which is too little for a second transport. [That was wrong](cheap-messages.md). |
| **Retreat:** the agent names the loaded version to switch to, the moment it has verified the plan | 90, 110 and 145 ms, against 577, 778 and 782 |

Falling back needs no permission, so a retreat needs neither a disk nor a signature. An agent could already withdraw a version in its plant, so it gains no
power. The node cannot return, because that takes a confirmation of its own plan, which HQ no longer gives. The plan follows in the usual way.

## The hush

A node that has retreated keeps quiet for a time that grows with its plant. Runs with 3,000 nodes on a shared 32-core machine:

| Hush | Rollback in ms |
|---|---|
| 1 ms a node; polls and the save wait | 719, 810, 844 |
| 3 ms a node; dropping the other poll waits too | 170, 177, 359 (folders in memory); later 330 to 1,256 on disk |

Two things changed between those rows, and the first had its folders on disk, so the gain cannot all be given to the hush. At 30,000 nodes, 8 ms gave 1.1 s and
1 ms gave 4.0 s; the 3 ms in use gave 7.7 s in one later run, which we cannot explain. The hush mostly serves nodes that share a machine; elsewhere it only lets the agent finish its fan-out first. Its price is that
`rollback --wait` ends up to 375 ms later for a plant of 125 nodes, so we did not take 8 ms.

## A retreat that never ended

A new user's `rollback --to` hung. The node loaded the version on a notice, the agent saw it loaded and sent a retreat, and that answer carried no notice, so the
node unloaded a version that its plan did not know, and began again. A node that has had a notice now gets the plan instead.

100,000 simulated schedules had missed it, because the hush lived in the node's shell and not in its rules. Without a hush, the other agent's plan presumably
arrived first often enough. The hush is now a rule, and the simulation finds the fault at seed 1,657 when the fix is removed.

## Smaller things that the profile showed

- Every plan change cost hundreds of TLS handshakes. The check for revoked machines took a dropped poll for a revocation, and closed its connection.
- Nodes showed the new plan to the agent whose answer they had just dropped, and it verified every copy. They now wait until an agent says that it is behind.
- Plans are compressed. We expected that to fix rollbacks behind a full link, and it did not (283 and 425 ms before, 247 to 470 after): the time went
  to the previous plan change, which the machine was still working off.
- Killing an agent was worse than freezing it (1,221 to 2,127 ms against 442 to 546). We guessed that 3,000 nodes redialling at once was the cause, and they now wait
  a second. Afterwards we saw 356, 518, 834 and 1,763 ms, and two labs that stalled, which is too scattered to confirm the guess.
- A plan is saved in place, in one of two halves of a file: one sync in place of two, and it works on a full disk.
