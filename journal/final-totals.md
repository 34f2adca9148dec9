# An ended release's totals wait for HQ's receipt

## The problem

Agents sent an ended release's counts for an hour, and HQ kept their single tallies for a week. Both timers stood in for a receipt ([the first fix](bugs/quality-lacks-the-last-labels.md)).
With the agents down for 70 minutes after a rollback, `quality` never got the labels that had come in a cut. A plant that returned after a month added 40 of its 50 lost defects.

## Options

| Option | Verdict |
|---|---|
| Forget a release as soon as HQ has committed its totals | The labels that come just after a rollback would be lost, and they matter most. No receipt says that the last label has come |
| Go on counting until the receipt | An agent could work out a total that the other has sent and forgotten, and so show single labels |
| A receipt in the answer to a report | The leader would have to remember which commit covers which report |
| **Count labels for an hour, and then send the final totals in a call that answers after the commit** | Built |

So the hour remains as the time in which labels count, and no longer bounds delivery.

The week is gone. An agent sends a leader all of its tallies once, and then only changes, which a sum cannot place. So the leader keeps an ended version's single tallies until each agent that has sent it some has sent its final ones.
A new leader needs no such record, since agents send it everything again. The log has no new field.

Final totals are also taken for a release that later ones have replaced. HQ used to refuse those.

## Costs

One call from each agent for each release, and up to two entries in the log. An ended version's figures are now summed up after about an hour, so they are joined into one period sooner, once six later versions have ended.
An agent of release 5 sends no final totals, so the leader keeps what that one has sent until it stops leading.
