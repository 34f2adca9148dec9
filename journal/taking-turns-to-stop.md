# Restarting a fleet at once

## The problem

A node stopped when it was told to. A configuration tool that restarted every node therefore stopped every line, and the manual gave
a shell loop over SSH in its place. systemd could not tell a role that was ready from one that was still enrolling, nor a frozen one from a live one.

## The turn

One-slot nodes already ask their line before they leave to swap. A node that is told to stop makes the same request, so the rules that keep two
mates from leaving together were there, with their tests. We built no second design. These were dropped on paper:

| Option | Why not |
|---|---|
| HQ or an agent hands out the turns | A restart must work in a plant that is cut off, and while its agents restart |
| An `ExecStop` command that asks the node | It serves only systemd, and needs a port that any local user could call |
| Wait without a limit | The last node of a line could never stop, and a machine's shutdown would hang |

Two things differ from a swap.

**A process that has ended cannot say that it still has its turn.** Its mates would see nobody leaving, and all but the minimum would go within a second.
So a node that waits to stop counts each mate that does not serve as out. It cannot tell a restarting mate from a dead one, so a dead mate costs it half a minute.

**A limit makes waiting nodes go together.** Take a line of three with `min_serving_per_line: 2` and one node dead. Neither of the others may go, both were told at
the same moment, and both would run out of patience at once. So the demands fall in steps: all limits, then the minimum, then one mate, and only then none.

The limit is a minute and the node's own load time, which is the best guess at how long a mate's restart takes.
What remains: a build that cannot start stops its line when that has passed. The manual says to try one line first.

## Ready, for systemd

We first meant a node to be ready when it serves. But a node in a cold start, or with no model yet, may rightly not serve for hours, and systemd would kill it for that.
Ready therefore means that the role has enrolled and opened its ports. The watchdog is fed from under the role's main lock, since a bare timer would go on feeding through a deadlock.
Tests play systemd's socket, and `systemd-analyze` checks the units. We have not run them under a booted systemd.
