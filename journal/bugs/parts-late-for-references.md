# A part can be late because of a reference (open)

**Found by.** A model that read the manual for what it admits. It was not run again on processes.

**How it shows.** On a line of one node whose model takes over half the deadline, the first part after a stop can meet a reference and be late. On a line at its limit, a part may wait for the rest of a reference, so a stall of the machine makes it late sooner.

**Cause.** A model cannot be interrupted, and nothing tells a node when a stopped line will start.

**Why it is open.** I changed no code. The suggested rule, to begin a reference only if it ends within the shortest gap or a mate is free, leaves a lone node no time at all: a stop is a gap of unknown length. Since no waiver ends scoring, that line would never take a new version. For lines with mates, [the earlier trials](../references-between-parts.md) found that sending parts on made far more of them late on two nodes than waiting did. A fix needs a station's word that the line will stand still, or a second copy of the model, and either is a feature.

No rule for when to begin can do without one of those. Whenever a reference begins, a part can arrive just after it. With one model that cannot be interrupted, and no mate, that part then takes twice the model's time.

**Test.** `TestTheFirstPartAfterAStopIsInTimeOnALineOfOneSlowNode` is expected to fail.
