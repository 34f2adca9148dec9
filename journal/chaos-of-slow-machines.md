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

## What a tester found

A model that had written none of this looked into a failed run of seed 2 on starved cores. Its last wait gave up after three minutes, saying that an agent had not finished copying.

**The message proved less than we thought.** A wait gave only its last reason, which may have stood for a moment. It now names its commonest too. The run's logs do not show a failed copy of records, so its cause is not proven. They show that both agents of that plant had failed to get the other's references.

**A starved agent does stop copying.** We let both agents of four lines run for 20 ms in every 620, for 170 s. A call for a page has 2 s. Once one has failed, the next page is larger, and in the last two minutes nearly all failed. An agent that has seen that it lacks something then says so, rightly, until a copy ends. Both caught up within 5 s of getting cores.

**The calls that linger were a wrong guess.** Release 5 showed the same warning under that test, and for longer: at six samples against one.

Neither cure was built. A late page would misdate the other agent's clock, and smaller pages would hardly keep up with the labels. Seed 2 then passed twice, with one storm and with four.

**A model that suddenly slows down** to 400 ms a part, at 40 parts a second, left its line with no verdict for 6 s: the nodes judged parts whose stations had gone. A model that is that slow from the start gives all the verdicts that it can. This is a known issue.
