# The fleet file says how many views a part has

**The problem.** A repeated id may be a further camera's view or the next lap of a carrier, and [both leave the same records](binding-labels.md#what-stays-impossible).
A first tray of 100 parts through four cameras counted as 310, and all its labels were refused. [A challenge passed a miss](bugs/first-laps-count-as-cameras.md) while a line was being filled with carriers, and refused a sound run past a distant camera.

**The rule.** A line's `cameras` may give `views`, as one number or one for each model name, and `ids_come_round`. With `views: 4`, that tray counts 100 parts and takes all 100 labels, on real processes.

- Where ids do not come round, the ledger no longer looks for laps.
- Where they do, an id's verdicts are split as soon as there are more than `views`. Labels need the exact time from the first lap on, because the second would take the others back after they had been confirmed.
- A challenge takes the last `views` verdicts for the last run. If those in a row are no multiple of that, and the last is a pass, it refuses: a frame was lost or resent.

A line without the setting keeps the old rules. Their refusals no longer state a guess as a fact, and name the setting. A pass that rests on the guess says "passed on an assumption".

| Option | Why not |
|---|---|
| Deal a carrier's verdicts out into parts of `views` each | One lost or resent frame shifts every later lap, and records of two nodes come in any order, so labels would go to the wrong parts. A reference image would also come from the first view alone |
| One number for a line | Products have different cameras, and too high a number passes a miss |
| Refuse every uncertain pass without the setting | It would refuse the sound challenges of each line with a distant camera, until somebody edits the fleet file |

These were reasoned through, and only the rule above was built.

**The queue** needed no setting. It shows no picture that release 4 collected without its view's time. The part can still be inspected in the hand.

**Cost, and what stays.** The setting needs level 1. On carriers with several cameras, each view still counts as a part, as status says. Only ids of their own end that.
With a dead camera, two runs within 30 s can make up one part's views. The setting applies as records are counted, so a rebuilt index counts old records by today's setting.

## What a tester found

A model that had written none of this tried it on real processes.

- **`views: 1` alone turned the search for laps off.** That is the setting which a challenge's refusal asks for. Six laps of 40 carriers then gave no warning, and in a unit test labels without a time were taken for five laps at once. The setting now only raises the number of views that is usual.
- **Without the setting, a line that was really being filled passed a miss,** and that ended a standing alarm. The first test took each carrier off after three laps, which does look like three cameras. Carriers that stay on keep coming at one pace, so only a run that a longer pause has ended now shows the cameras. That challenge is refused, and the sound ones in the tests still pass.
- **An agent that was cut off from the nodes, or had just started,** answered that the line had no verdict on the part. It now names the silent node, and the command asks the other agent.

**What held.** Eight bad values of the setting, a change of it on a running lab, and the refusal of a good part past a dead camera.

**What stays.** Carriers that leave after a few laps, or all pause during the filling, can still pass on an assumption. Refusing every such pass would leave a line with a distant camera without challenges until level 1.
