# One name's hung load held up a peer's rollback of another

**Found by.** `TestRepeatingTrays`, a new random test, in three of its first 26 schedules.

**How it showed.** A node with no free slot stayed on a withdrawn version for over five minutes, with marked verdicts.

**Cause.** It needed a turn. Its peer had the line's only one, for the first load of another name, which is given ten minutes.

**Fix.** A first load that is overdue, after a minute or more, gives up the turn while a peer is rolling back. The load goes on.

**Test.** That test, and a scenario of `TestChangeovers`: "a load that hangs holds up no mate's rollback".

**Cost.** If such a load kills its machine only that late, and the peer is swapping just then, the line stops for a load.
