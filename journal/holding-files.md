# An alarm holds files

## The problem

A hold named a release, and every start, `rollback --to` and `--initial` makes a new one. Three patches carried a hold across: one kept its record while no line had the release,
one moved it at the next start, and one searched by files before a version was given without a gate. A test by a model that had written none of them showed what was left.
If HQ first heard of the hold after the cancel, as from a plant that was cut off, there was no record to move, and the blind line served the version again.

## The options

| Option | Why not |
|---|---|
| A fourth patch: move a hold that is heard late | The plant drops its order on the first new plan, before HQ has answered. And it repeats its latest decisions, so HQ would have to remember each one that it had moved |
| Hold the files in every release, as a withdrawal does | On a way back from v3 to v2, an alarm says only that v2 is weaker than v3. It would also hold the line's earlier v2, and a rollback of v3 would then go to v1. A line that began on v2 would mark every verdict |
| **Hold the files from the alarm's release on** | Chosen |

The first two were argued, and not built.

## The rule

An alarm's record and its stop order have the files, and cover every later release of them under any name. HQ, agents and nodes use one function for that, and no record ever moves.
HQ keeps an alarm until it is lifted or the files are withdrawn. It keeps the lift while it has the files, or a plant's repeated decision would bring the hold back.

Four things follow.

- The wait for a line's own labels is no evidence against files, and stays with its release.
- That wait had the same identity as an alarm of the same line, and so swallowed the alarm of a plant that was cut off at the promotion. Its order would now have stood with no record to lift. An alarm replaces the wait.
- A lift from before a rollout still settles the old order, but the gate does not see it. It would switch off the alarms that ring only once.
- A later release may be on other lines. Its labels lift a plant's hold only once the hold's own release is gone there, and never the fleet's. A line's hold needs no such care.
  It had it at first, and on a way back to the version 780 labelled defects without a loss lifted nothing. A model that had written none of the code found that.

The same test found two more faults of that last rule. Status said "until labels decide" of holds that no labels could lift; it now calls a person.
And after a cancel and a new start, a sound canary lifted its plant's hold in 5 s. The next wave had no shadow, so the two blind lines for which the alarm had rung passed 77 more defects.
Such lines now wait for their own labels. Keeping the plant's hold until all its lines have the release would have stopped the first wave for ever.
They wait in a third rollout too, since the second may have left them out. A person's lift frees them all.

That rule first covered only lines that joined later, with no shadow and with `max_recall_drop` on. Each exception let a line serve unseen: one that stood still in the wave of the lift, or through its shadow, and any under a file with `min_recall` alone.
Now every line of the plant waits. One whose labels lifted the plant's hold has them already, and loses a second round trip to HQ. A first wave that awaits approval was suspected too, but a test shows that it was covered.

The same gap was open within one release: two blind lines ring their plant's hold and stand still, and the third line's labels lift it. The rule does not extend to that.
We gave such a line the wait for its own labels in a test. It was lifted before the line had judged another part, since that wait reads the whole release, with the sound day before the loss.
So before a lift the plant first replayed the alarms of each line with under 50 rejects since the hold, as of the hold's start (e957dd4c). One that rang got its own hold, which only later parts can lift.
The other idle lines were replayed together, since a plant's alarm can ring where no line's does.
Old buckets are joined into hours and days, which dilutes ten bad minutes. Where that had happened the line was held without a replay, at the price of holding a sound idle line until it has labels.
Keeping the lines' holds beside the plant's would make every line wait for its own labels after a false alarm, and was not built.

That price was paid often. A throwaway test gave six sound lines random parts, a quarter of whose rejects only the old version made. Their plant was held, five stood still, and the sixth's labels cleared the hold.
Each cell counts the idle lines that got a hold of their own, of 200.

| Rejects a minute | Cleared at once | After 30 minutes or 2 hours | After 6, 12 or 80 hours |
|---|---|---|---|
| 12 | 0 | 0 | 200 |
| 240 | 0 | 200 | 200 |

No replay rang by chance. The holds came from buckets that had joined: a minute loses its seconds after 20 minutes, and joins its hour after three.

The replay was also wrong. A model that had written none of it showed two blind lines freed where the plant was cut off for three minutes after the alarm, so that the replay looked at the wrong time, and where the agents restarted in a rollout.

| Option | Outcome |
|---|---|
| Two more patches to the replay | Not built. It had two already |
| Record in the hold which lines rang | A hold is a plant's signed decision, and is the same from both agents only because it names no evidence. Where only the plant's sum rings, no line could be listed. Not built |
| Hold every line with under 50 rejects | A quick lab lifts a false alarm in minutes, when most working lines have fewer. Not built |
| **Hold every idle line that has ever lost a reject.** A line is not idle once its few rejects rule out a gross loss, which takes about ten | Chosen. The replay is gone, and the first table's zeros become 200 |

Such a line serves the old version until its own labels lift the hold, and status gives idleness as the reason. One with a partial loss that stops after ten to fifty rejects is freed, and its alarm must ring again.
`TestIdleLinesThatMayHaveRungAreNotFreedWithTheirPlant` has the cut and the restart, and `TestASoundLinesLabelsFreeNoIdleLineThatRangItsPlantsHold` pauses of up to a weekend.
A lifted hold does now record whether the gate lifted it, so HQ no longer searches its history for that.

The wave's own sentence also promised labels that could not help, and status named a hold by its first version, so that it missed the nodes of release 3 that served a twin. Both now ask the state.

The first try gave a plan its holds before its generations, so that a twin's plan lacked them. `TestAHoldFollowsItsFilesToAnotherName` found that.

One run on real processes had a plant hold a line while cut off, and HQ cancel and start again meanwhile. After the cut the line served no part with the version, until its labels lifted the hold.
