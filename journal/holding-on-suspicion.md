# Holding on suspicion, and withdrawing on proof

Release 3's gate had one move against a version, the rollback, so every alarm had to be a proof. To get one soon it guessed how each lab picks
its sample, and weighted labels by that guess. HQ then took differences of the plants' running totals, and guessed which were news. Most of
[its open bugs](open-gate.md) were wrong guesses, and each fix added another.

We split the move in two. An alarm only holds the version, while the old one serves. The labels on parts since then are a sample with a known start,
and their exact counts lift the hold or withdraw the version. A plant reports counts by when the parts were judged, and a report replaces the last.
[The gate](../docs/gate.md) has the rules, and [the figures](gate-figures-by-case.md) what they cost and gained. The weights, the detector's stored wealth,
and all of HQ's reasoning about recounts and backlogs are gone.

## Where the prototype's rules did not survive the product

| The prototype | The product | Why |
|---|---|---|
| Counted no part for 48 places after a counted one, to tame runs | Divides the evidence by a factor from close pairs | On a line with many rejects the dead time drops 75% to 90% of the evidence. Two agents would also count different parts, and the difference of their reports would show single labels |
| Had no tripwire | Keeps it, as a hold | A first wave with no shadow has no earlier share for an alarm to go by |
| Withdrew only on a hold's sum | Also on the sum since the release began | That start is known too, and a plant without an earlier share would otherwise never act |
| Trusted the levelled counts | Also wants some loss in the counts as they are | A lab that reports only defects, or labels its lines unevenly, gives no fair sample of a kind |
| Was given each lab's usual share of good labels | Learns it for each line, over six hours and 100 labels | Nobody gives it |
| Allowed 2% of all good lost parts for leaning inspectors | A quarter of that where the verdict was a pass | The full allowance took 916 labelled defects to stop recall 0.90 in a wave without shadow, against release 3's 203. With none, one line's careless inspector withdrew a better version in its plant |
| Read one agent of each plant | Takes all stretches from whichever agent has counted more | An agent that has lost its disk would otherwise erase the plant's evidence. We first chose stretch by stretch, and a tester set one agent's clock ten minutes ahead: every part counted twice. So two agents' batches can still differ by single labels |
| Compared a line's catches with its plant's, given second looks | Compares with the quarter of its lines that has the fewest wrong labels, and allows for the plant's measured share of those | Joint rejects get no second look, so a line with few defects collects mostly good parts. Against the whole plant and a fixed 6%, a line at 0.90 served in 4 runs of 4. It now does in 11 of 20 on a fresh seed, which is no better than release 3 |
| Held every scope at a rollout's start | Leaves that to the waves, and records a hold only for a line that is to follow late | It is 625 fewer records for each rollout, and the same behaviour |

## What we got wrong on the way

- The tripwire took all disagreement in shadow as known. A node runs a version in shadow for a moment before it serves, so one that passed everything
  was "known" to, and stayed in service. No simulated rollout has that moment; a test on real processes did. Only shadow that a gate has passed counts now.
- We deleted the old gate's tests with the old gate. Another model ported them, and found that a line which came to pass every part was never held if its
  disagreements had all been lost parts before, as with any version that has fewer false rejects. The surge alarm was at its ceiling. A third alarm now watches the share of all rejects.
- Where only the new version's false rejects drift by a fifth in the whole fleet, the fleet's surge alarm held it six times a week, and lines were held for 5% of the time. We first asked that plants rise alike,
  which changed nothing, since they do. Without labels that drift is a loss of several points. So the alarm is now keen only until labels have proven it wrong once.
- A plant on an old plan sent a cancelled rollout's counts after HQ had filed them, and the figures had them twice. Replacing reports is safe only while their key is kept.
- After a plant's hold was lifted, its lines rang again at once on the parts that had held it. A lift now cuts the windows of every scope within it.
- When all lines of a plant went bad, each was held alone, and without second looks nothing could withdraw the version. A hold of most lines is now the plant's.
- A wave of only split lines had no way to end. On real processes, with 160 parts a second and a fifth defective, recall 0.6 against 0.95 was proven worse and then waited for a person. It is now cancelled, after 84 s in one run.
  We kept the limit at a quarter: the bench deals one half 20% more defects, and a lower limit would cancel that equal version. Two good models that a tester had given up on after 200 s only needed time:
  159 s on those split lines, and 271 s at 40 parts a second for one with the old version's false rejects.

## What it cost

Without second looks a withdrawal comes later, since it waits for parts judged under the hold, on which inspectors may lean. Six lines that fall to 0.90 took 2,345 labelled defects, against 765, and we raised
that test's bound from 2,000 to 3,000. The old version serves for most of that time. The allowance for leaning fell from 4% to 2%, which is a [known issue](../docs/known-issues.md#the-gate).

With right labels on uniform lines, several rates got worse, and an equal version with defects in runs of 20 is now withdrawn in 2.5% of waves. We saw that only on the last seed, and did not find the cause. [Mending the rules](mending-the-gates-rules.md) has the causes, and what became of these costs.

## What stays impossible

| Case | The two situations that give the same counts |
|---|---|
| `min_recall` without second looks | 2,040 defective labels in two million audits come from recall 0.98 with 0.1% wrong labels, and from 0.49 with none. `TestOnlySecondLooksShowMinRecallWhereWrongAuditsOutnumberMisses` |
| A few points on one line | Five lost and one gained in 50 defects is a loss of eight points, or what an equal version shows on some lines of 600 in every rollout. Waiting for each line to rule that out took [17 hours a rollout](open-gate.md). `TestCatchesHoldALineThatLosesAFewPoints` has both the limit and its remedy |
| Ten like labels | A count of none or all tells each label, at any size of batch. To keep such a batch back would hide just the version that misses everything. `TestABatchTellsNothingButCounts` |
| A rollback that no disk took | After the restart every disk is as after a plain power cut without the link, and there the plant must go on inspecting. `TestARollbackThatNoDiskTookReturnsWithTheLink` |
