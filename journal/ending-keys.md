# Keys are ended, and never names

## The problem

A name such as `p01/l01/n1` passes from machine to machine, and three mechanisms guessed which key had it last.

| Guess | How it went wrong |
|---|---|
| Two agents compared the numbers of their orders, as if they were one count | The agent with a lapsed order had the higher number, so its dead spare shut out the working one |
| HQ took the spare that was reported last for the newest | An agent that came back late revoked the working spare. Listing the superseded spares mended only the case in which one agent knew both |
| An HQ that had been restored barred a name from an epoch on | The bar hit a spare that came later, and a spare that replaced a forgotten node ended nothing at its line mates |

Each had an expected-to-fail test. A node that is shut out marks every verdict and hears of no rollback, so each wrong guess stops a part of a line.

## The rule

For each name, agents and HQ keep two sets that only grow: the keys that have held it, and the ended keys. An admission or `machine revoke` ends the keys that its author knows.
Nobody can know of a key from the future, so no order of messages ends a machine that came later. Merging is a union. A small exhaustive model of the rule, with two agents, HQ, four keys,
deaths and lost disks, shut out no working spare in 770,000 states. `TestNoOrderOfEventsShutsOutTheWorkingSpare` in `lab/sim` now searches the real rules at random.

The price is that two keys can stand, one of them a dead machine's. That is the safe side for the line, and status names it. HQ's times cannot say which of the two works, but
the working one asks for its certificate within a minute, so HQ puts the key that asked last in front, and names the other.

## What the first sketch lacked

- **An agent that never saw the old key** would end nothing. That is every agent of release 3, which names no keys. HQ then ends the name's key itself, but only if that is the first
  that the name ever had and no spare's. Any spare comes after that one. Ending whatever HQ holds is the old bug.
- **A stolen node does not call,** so HQ cannot learn of its key from the machine. Agents report the keys that have called them: when the set changes, when the link
  returns, and each minute. Without that, deleting the bars would have let a revocation miss a key that HQ had lost.
- **Agents' keys.** At first none was reported, so a revocation missed one that every copy of the log had lost. The other agent's bare word would not do: it could put a key of its own under its mate's name,
  and outlive its revocation. A list beside the machines, read only by `machine revoke`, would have left `machine list` wrong. So each agent writes its certificate and a signed request into the book that both share,
  and HQ checks them as it does at a renewal.
- **A wait for that report.** A plant counted as reached with its first exchange, and its keys came a second later, or a minute if its link never seemed down. An agent now reports again in each new run,
  and says in its exchanges for which run it has. `machine revoke` waits for that, or exits 3.
- **A spare whose order died with its agent.** Agents reported only keys with a certificate from HQ, and left spares to their orders. A model that had written none of the code admitted one while the second
  agent was down, and then lost the first. `machine revoke` exited 0 while the spare stayed current, and revoking the dead agent shut the spare out. Agents now report every key that stands, which deleted a field.
  A key may so reach HQ before its order, so the order's token is checked unless HQ has checked it before. If the order never comes, only the plant has checked the token.
- **Ended keys come without proof.** Release 3 sent each superseded spare's signed request, so that an agent could not name a stranger's key. A key that was only seen has no such request.
  Instead HQ ends no key that holds another name, and no machine takes a replica's key for ended.
- **The agents' message has a new path.** An agent of release 3 would read the missing numbers as zero, take the new spare for an earlier one, and revoke it for good. On the new path
  each acts as if the other were down.

I first noted keys in a handler around the nodes' polls. The identity already lists the calls in progress, and polls never end, so the agent reads that list each second.

Bars that release 3 has stored still hold. No new one is made, and the reservation of a name for one key is gone.

## Sessions

A session carried the epoch of its person's last ending, and ended when a higher one came. An HQ that had lost that epoch gave the next ending a lower one, and the session lived.

| Option | Result |
|---|---|
| A random id, which must equal the present one | Two histories cannot be merged without a list of the ids that each has seen. A replica that is behind refuses a new session, and with it a rollback without a majority |
| The set of all endings in the session | Right in every case, but the cookie grows with each ending, and replicas of release 3 cannot read it |
| **A number that rises by a random step of up to 2^32, and must equal the present one** | The stored form is unchanged, and release 3 still compares it rightly. The higher of two is the merge. A replica without a leader takes a higher one, and the leader decides its order |

A merge adds one to the other history's number, since that history's later sessions may be from before an ending in this one. The person signs on again.

## A package of their own

Tokens, keys, sessions and webhooks were an eighth of `hq/rollout`, and are now `hq/trust`. One type of records serves as the state and as its patch, where seven fields were mirrored by hand.
A rollout's command decides on a private draft, so one of `trust` is wrapped by `rollout.Trust`. Letting a command be any value would have spared the wrapper, and lost the compiler's check.
The move added about 160 lines, mostly the draft that `trust` is lent. Its rules are still tested in `hq/rollout`, since what they promise shows in plans.
