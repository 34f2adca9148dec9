# Webhooks without a queue

## Problem

Receivers must hear of advances, rollbacks, blocks and silent plants at least once, under ids that survive an election.
The first two are in the replicated history. The other two exist only in the leader's memory, and a new leader starts with
every plant unheard and every wave blocked. Sent as they stand, each election would raise an alarm for each plant.

## Options

We built only the last. The others fell to reasoning, and have no measurements.

| Option | Why not |
|---|---|
| Send from the leader's memory | An election between a rollback and its delivery loses the event |
| Put events and deliveries in the audit history | An advance holds only for the state that its gate read, so each delivery would void one that was on its way. The history would also fill with retries. |
| A replicated queue for each receiver | It needs a bound, and a bound drops events. A receiver that returns gets every flap of every link before the present state. |
| **A replicated feed for each receiver** | |

A feed holds a place in the history, the plants and rollouts that the receiver believes to be in trouble, and one pending
message. The next message is whatever sets the feed apart from the truth. It is committed before it is sent, which fixes its
id and body, and cleared by a second commit. Feeds have their own revision, so these commits take no turn from a rollback.

At first, one message that a receiver always refused held up all later ones. We chose that over giving up on it, because the refusal that we expect most
is a wrong secret, which would lose every event in turn. A model that replayed other products' bug reports showed the price: a receiver that answers 400 to types
it does not know never heard of a rollback. Giving up on 400 after a few attempts would bring the first fault back, since many receivers answer a bad signature with 400 too.
So a rejected message is set aside in the feed, and [tried until it is taken](bugs/rejected-webhook-is-dropped.md).

## No flood

- Contact has three values. A plant that a new leader has not heard yet is undecided, and its receiver is told nothing.
- Plants report at most 3 s apart, so those that are cut together fall silent within 3 s. A change waits 5 s for others.
  `TestPlantsThatFallSilentTogetherShareOneEvent` has 24 plants give one event, and an election none.
- Every wave is blocked while its nodes fetch and load, so a block is news only after `health_max_age` in one wave. A new
  leader counts that time afresh, so an election can delay the event by as much.

## Secrets

The client makes the secret, as it does a token, so that no call returns one and a retry cannot lose it. HQ must sign with it,
and so stores it, which puts it in backups. Deriving it from the cluster's keys would avoid that; we have not done so.

Standard Webhooks advises keeping senders away from internal networks, since its senders take URLs from strangers. Ours come
from admins, and their receivers are internal, so only link-local addresses are refused and no answer's body is ever shown.

Signing takes a few lines of our own, so that the standard's Go library is an independent check in the tests.

## The same trap in the alert rules

The fleet's series move to another instance at an election, and the new leader's first scrape may show every plant silent.
The rules drop the instance and look back a minute, so a real alert lasts through the gap; they then hold for two, so that
one such scrape fires nothing. An age of reports would not do, because it starts again at zero with each leader.

## Rejected messages in a backup

A backup holds no feeds, only marks on each webhook. The rejected messages now go there too, and a restore keeps those of the backup and of the state that it replaces, each once.
Winding the feed back to the oldest rejected event would have needed no field, but repeats every later event under a new id.
