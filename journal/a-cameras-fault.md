# A camera's fault is not the version's

## The problem

A model that tested large labs found two things, each on real processes.

- During a rollout with `min_recall`, one line's frames went black. The nodes marked those parts, inspectors labelled them, and the floor took the defects for the candidate's misses. A sound version was withdrawn in the whole fleet, twice.
- A camera that faded before its line's 200th part was learned as usual. A later fade raised an alarm, but its parts still passed unmarked.

## The floor

| Option | Result |
|---|---|
| Count only the defects that the baseline caught | A version at 0.86, beside a baseline at 0.93, loses only 7%, and would never be withdrawn by a floor of 0.9 |
| Also ask for proof of any loss, as the limit on false rejects does | With many labels a loss of 0.3% is proven, and a blind camera would then withdraw the version again |
| **Withdraw only while the baseline seems to keep the floor, or on the lost defects alone** | Built. The baseline's misses come from the same parts, or from the kept half of a split line |
| **Parts from a failed camera are no evidence** | Built too, with the record's `Untrusted` flag |

The second rule is needed because the first sees nothing on one-slot nodes, and because the floor is not the only way. A baseline that happens to reject every black frame "catches" all their defects, so the plain comparison proves a loss.

We first kept the parts under an alarm as evidence where both versions had scored them, since a brittle model shows itself just then. But the same baseline may reject every faded frame, and a withdrawal is for ever. All passes are marked during the alarm, so waiting loses no defect.
Doubtful frames still count if both versions got them. Most are sound, and a candidate's own `model.json` can make all of them doubtful.

**What is left.** Frames from the 20 s before an alarm count. On a line with neither second opinions nor a kept half, a fault that the watch misses can still withdraw a version, since no fact there tells the two apart.

## The first lesson

| Option | Result |
|---|---|
| Look for a step within the first 200 frames | Not built. Counts come in batches of up to 120 frames with no order. With an order, a darker camera that joins later, or sends to another node, looks just like a step |
| **Look whether some of the lesson has stopped coming** | Built. What no longer comes must have been first, so it needs no order and no change to the nodes |

The band reviews its first lesson once, against the next 200 values. If a tenth of the lesson lies far above them all, it keeps only that part.
The first attempt missed a fade after 180 parts at 40 a second: the lesson ended with one node's counts, and the next node's sound frames made the earlier ones seem to go on. The review now skips one round of counts.
Of 27 cases (three faults, three paces, and after 30, 100 or 180 parts), none raised the alarm before, and all do now.

That could not see one of several like cameras fade, since the sound frames go on coming. So the first option was built after all, and replaced the second. A node now sends its first frames singly, with their times, and the agent looks for a step in the first 400.
We had been wrong that a camera which joins looks the same: it adds frames, while one that fades takes them from the sound ones. Only the old test's line, whose pace stayed the same when a second camera began, hid that. Its pace now doubles.
Of 27 new cases (one of two to four cameras, three paces, after 50 to 180 parts), 20 raised no alarm before, and all do now. None of 200 lines with two products mixed at random raised one. Taking the latest step that was proven missed three blurs, since the opening then held a few blurred frames. The likeliest step is taken.
A line that speeds up by about the faded camera's share at that moment hides the fade. A line that changes to a darker product within its first 200 parts now raises the alarm that it would have raised later.

## What it costs

Every pass is marked during an alarm on frames, also for the half minute or more after a repair, and after a change of product until somebody accepts it. A rollout gets no evidence from that line meanwhile, and its reason says so.

## What a tester found

A model that wrote none of this tried it on real processes, with the ONNX example, beside release 5.

**Held.** With black frames and `min_recall`, release 5 withdrew the sound version within 30 s. This release kept it, also under a fade to 35%, on two-slot and on one-slot nodes. A fade after the 70th part raised its alarm at about the 700th. The marks outlasted both agents and a node's restart, and ended within seconds of an acceptance.
A version that passed everything was held and withdrawn as before, at 2 and at 20 parts a second.

**A bad version could make its own parts no evidence.** A rejected frame counts a twenty-fifth towards an alarm, so a run of gross defects raises one only if the version passes them. At a part in 5 s, that alarm came before the hold. Release 5 held the version after about 28 parts, and this one went on serving it, with every pass marked.

| Option | Result |
|---|---|
| Count parts under an alarm for holds, but not their labels | Not built. Unlabelled lost parts change the levelling of the labels that do count |
| **A frame whose pass the second opinion has marked counts like a rejected one** | Built. The watch then sees the same whichever version serves |

If a baseline rejects every faded frame, the alarm now takes about 500 parts, as it does when that baseline serves. Those passes are marked meanwhile, but count as evidence.
An alarm that has another cause still keeps its line from holding a bad version. Every pass is marked then.

**A wave that began during an alarm gave an untrue reason:** that the line had not been seen to judge parts. It now names the alarm.

**A stop made a fade of a camera that had joined.** A later tester, also a model, stopped a new line for 20 s within its first 400 frames, in the package's bench. That lowered the later pace, and a sound line raised `frames_dark`. The pace now leaves out gaps of over ten times the mean.
