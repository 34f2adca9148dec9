# A model that slows down, or does not fit

A node handled a model that crashes, and neither of these. A model that had written none of the code showed both.

## A promoted version that slows down

A version took 3 ms in its rollout, and then slowed to 200 ms, as with a leak. Within 80 s no part was in time and 75% got no verdict, for as long as the test ran. Its fallback took 3 ms, and was loaded all the while.
The rule that gives up a slow version applied only to candidates.

| Option | Why, or why not |
|---|---|
| Let the fallback judge the parts that the version has no time for | It hides the overload, and gives one line's parts two versions for ever |
| Give the version up, as with a candidate | A leak is mended by a new process. The line would be marked for a minute for nothing |
| **Count it as a crash** | Chosen. The fallback judges while the runner restarts. If it happens again the version rests, for one to eight minutes |

The version must be overloaded for 10 s, with no line mate missing, while the fallback has time. A candidate gets 3 s or none. The longer wait lets the node try the fallback, and keeps a machine that stutters from restarting a sound runner.

In the finder's case the model begins to slow 20 s after each load. Over 140 s, 253 of 5,600 parts got no verdict, and the last 2,400 were all in time. One run.

**Left.** A node with one slot has no fallback to compare with, and keeps the slow version. So does a line so calm that late parts never queue.

## Two versions that do not fit in memory

The kernel kills the largest process, which is the serving runner while the candidate is still loading. The node then loaded the old version again, and the candidate again, without end: 411 of 569 parts got no verdict.

Every runner now starts with an `oom_score_adj` of 1000, and gets the node's own value only while it gives verdicts. That needs no privilege. The kernel then kills the candidate, which is a failed load like any other, and the gate cancels the rollout.
In the finder's case none of 627 parts went unjudged, after one kill. That case plays the kernel's rule with a script: **no run was under a real limit on memory.**

We did not check free memory before a load, since a model's files say little of what it will take. Nor does a serving runner's death count against the version beside it: the kernel does not say why it killed, and with this order it no longer takes that one first.

## What a tester found

The first rule for a slow version went by the fallback's last known time. Without second opinions, that is the time of its warm-up. A model that had written none of the code broke it twice:

- On a machine that slowed both versions alike, both nodes restarted a sound version, and the older one judged for nothing.
- A fallback that took another input size took over, and refused every part until the slow version had loaded again.

So after 3 s of overload the fallback is now given parts too, as many as would get a second opinion. No verdict waits for it, and no record has its opinion. It must judge 16 in a row, fast enough.
That costs an overloaded machine one more model run for at least one part in sixteen.

The manual also said that the fallback's verdicts are marked, and they were not, as after any crash of a good version. The tester first corrected the manual, which was the wrong end.
An older case then showed the harm: on a line that had outgrown its version, the fallback passed 721 of 956 defective parts unmarked, where release 5 passed none. A slow version now counts as given up on the line's parts, which marks them.
So a line that is only a little too fast for its version has all its parts marked for minutes, where release 5 left a few unjudged.

A second tester, also a model, found two [open](../docs/known-issues.md) cases. A blind candidate that came while the slow version rested passed about 340 defects unmarked, and was held after 53 s. Release 5 held it within 16 s, after 74. And under a hold no fallback is loaded, so over half of the parts went unjudged.
Rollbacks of either version, stop orders, `--to`, a way back, changeovers and restarts all gave the right marks.

## A candidate beside the stand-in

A later tester started a rollout while the slow version rested. The candidate's second opinion was then the older stand-in's, and about 340 defects that only the slow version finds passed unmarked, where release 5 passed 74.
Such a candidate now marks its verdicts, and the stand-in gives no opinion on it. [Withholding that opinion has failed before](bugs/stand-in-is-the-incumbent.md), because it guarded the candidate's passes. The marks now do that.

We first took the bug to be that the gate counts the stand-in's rejects as the baseline's. It does not: they have counted for nothing since records name both versions (`TestOnlyTheBaselinesOpinionCounts`), which would explain the late hold.
What it did count was the stand-in's lateness, so the candidate was held to the speed of a version that it does not replace. The trial of the fallback under overload plays no part, since it runs only without a candidate.

The cost is unchanged: until the slow version has rested, for up to eight minutes, that node adds nothing to the comparison. Loading it at once would leave a rollback only the slow version. This mend has tests of the rule, and no run on real processes.

## Under a hold

A held version has the fallback's slot, since its second opinions mark parts and decide the hold. Keeping the fallback loaded instead, on all nodes or some, would give those up for a fault that is rare.
So a node loads its fallback only once its good version has been overloaded for 3 s, when second opinions are paused anyway, and takes the held one back 10 s after the last slow part. That adds a load to the 10 s.
The known issue's test had no slow version in it, and wanted the fallback loaded all along. It now reports the slowness first, and a test of a whole fleet has the case itself.

## What HQ makes of it

A version that is too slow counts on the node as failed, so HQ treats it like one that crashes: the same cause, alert and stand-in. Status used to say that it "does not load or fit". The node now records which it was.
HQ holds neither kind by itself. A hold ends on labels, which say nothing of speed, and it would keep the failing version loaded for second opinions.

**Left.** Once one node of a line has been mended, stations send it every part. Its line mate is then no longer overloaded, and stays slow until it is needed.
