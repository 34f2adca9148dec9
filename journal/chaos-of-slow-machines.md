# Slow machines in chaos

**The problem.** Chaos killed, paused and cut machines, and never slowed one. Checks on time are also the first to fail for no reason on a shared machine.

| Option | Why, or why not |
|---|---|
| Add slowness to the storms | A storm's faults excuse delays and empty lines, so nothing would be checked, and the other checks would see less. The seeds on record would change too |
| Compare verdict times with those of sound lines | On a starved machine, two lines differ by more than most faults make them |
| **An act of its own, in which the wrong way takes minutes or never ends** | Chosen. Slow machines are no fault in the record, so they excuse nothing |

Each goal has two minutes. These are single runs of seeds 2 and 3 on eight shared cores, with a load average of about 250 on the machine:

| Goal | Took | Missed with |
|---|---|---|
| p01's sound nodes serve a version that passes a disk with 40 s a write, beside a throttled agent, replica and node | 32 to 44 s | No word from a slow source, and no new tree |
| Two throttled nodes judge in time after an overload | 0.5 to 2 s | A queue that goes on refusing once it was overloaded |
| A line whose models have slowed down has one at full speed | 16 s | No restart of a slow version |
| A line whose models die together has them back, and loses no part | 1 s | No reload after a crash |

The last column's runs had limits of 40 or 60 s. The second fault was planted, and is no bug that kestrel has had: the collapse of a whole plant needs more load than a shared machine can give.
A simulated model cannot run out of memory, so it dies twenty parts after a frame.

**Wrong guesses.** The frame that made a model grow also reached its second opinion, so the fallback died with it and the line stopped. Such frames now name their version.
And I expected both nodes of a line to mend a slow model. Once one has, it gets every part, and [the other stays slow](slow-and-starved-models.md#what-hq-makes-of-it). So that goal asks for one.

## Three things that nobody had tried

All held, and each now has a test.

- **A leader that the replicas reach and the plants do not.** Followers relay the exchange. Where the packets vanish, a download first waits 3 s for the leader.
- **One-slot nodes that run 50 ms in every 400 and 900.** The line took a version and left it, and never had all nodes out. The rollback took about 9 s.
- **Every certificate expires while the whole fleet is off.** HQ opens, and the plant follows. I first took the agents' certificates of one day for a bug: a closed HQ gives those, and the next hourly call extends them.
