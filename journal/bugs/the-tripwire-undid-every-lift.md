# During a rollout, the tripwire undid every lift

**Found by.** A model that had written none of the code.

**How it showed.** After the shadow wave, the old version began to reject 30% of one line's parts falsely, and the new one rightly passed them. The tripwire held the line, labels lifted the hold,
and it was back within a second. On real processes that made ten holds in two minutes, and two after the fix.

**Cause.** The other alarms take the higher of two shares as usual: that before the hold, and that under it. The tripwire added both up, so a long shadow drowned a short hold.
In a plant with `labels: none`, its lines also ignored a lift of the plant's hold, and rang that again.

**Fix.** The tripwire takes the highest share too. A throwaway test of three lines counted holds and lifts in 400 looks, over twelve cases with the comparison on:

| The margin also goes by | Holds and lifts |
|---|---|
| Nothing, as before | 29 to 400 |
| The scope's lifted hold, and its plant's | 2 to 4, but 48 where two lines differed far more than their plant |
| Those, and the line's own share under its plant's hold. Chosen | 2 to 8 |

In that last share, only lost parts that were labelled good count. Otherwise other lines' labels would make a blind line's loss usual.
Each share gets 30 joint rejects, so that a hold which a person lifts after a few parts does not turn the tripwire off.

**Cost.** After such a lift, a real loss must exceed the answered share to trip it, as with the other alarms. The label alarm is unchanged.
A line's lift can still be followed by one hold of its plant, whose alarms had left out the line while it was held.

**Test.** `TestAfterALiftTheDisagreementAlarmReturnsOnlyForWhatThatDidNotAnswer`.
