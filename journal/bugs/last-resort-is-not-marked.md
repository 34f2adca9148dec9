# A line that was left with a version that it had passed over marked no verdict

**Found by** an owner of the area, a model, by reading. It was then shown in a node's rules.

**How it showed.** A line's references keep it on v1 and off a blind v2, and v1 is rolled back. The line served v2 unmarked, status called it current, and HQ
wrote that it "took v2 after all".

**Cause.** Serving a version erased the fact that it had been passed over, on the node and then at HQ, whether the line had moved forward to it or had nothing else.

**Fix.** One fact tells the two apart: a line can only move forward from an older version that it has not passed over. With none, the version is a last resort.
The node marks every verdict, and keeps the version in the list that it reports. HQ does not count such a node as having taken it, so the plan keeps its mark, or gets it if the
rollback came first. The rollback's answer and status name the line and the remedy, as for a former product's version. `--to` ends the marks, since it gives the version a new place.

**Tests.** `TestALineThatIsLeftWithAVersionThatItPassedOverMarksItsVerdicts` was expected to fail. `TestAVersionThatALineIsLeftWithStaysPassedOverUntilARollbackNamesIt`
and, on processes, `TestASpareThatStartsAloneScoresWhatItsLineMissedAndMarksItsLastResort` were written with the fix.

**Cost.** Such a line sets every part aside until a person acts, also if the version was only unscored. From reading, a node that took its last resort under a suspension
stays on it and marks its verdicts after that is lifted, and status does not say why.

**The fix bred a bug,** which we had seen and thought too rare, and a tester, a model, showed within the hour. A node that was off while its line took the version after all returned with its old list, and had
the whole line marked. A node now notes that a plan has marked the version, and so knows what it means when the mark is gone (`TestANodeThatWasOffWhileItsLineTookAVersionAfterAllMarksNothing`, which failed first).
That leaves a node that went off in the seconds before the mark.

**Weighed, and not built.** To mark by the plan alone leaves a gap where the rollback comes before HQ has heard of the passing, which a tester's script did at once. To mark every version
that the plan calls passed over would mark each line that takes one after all, until HQ has heard. To send the node back as soon as an older version is at hand would take a line from
a cancelled way back to an even older version.

**Third look.** A node also took such a version when the line's own had failed on it and on every running mate. One crash on a line of one was enough: it served the blind version unmarked, for good,
and HQ took the mark off. The same rule now covers that: a node that falls back to such a version keeps it in its list, which marks its verdicts. It shows `load_failed` for its own version,
and goes back to that after each rest, with no need of HQ. The agents go on with the trial meanwhile, so no mate follows. That also ends the marks after a lifted suspension.
Our first draft went back and at once forward again, for two reasons: the node counted the passed-over version as lost, and as the next to take.
The tests are in `node/swap/displaced_test.go`, and `TestANodeWhoseOwnVersionFailsMarksOneThatItsLinePassedOver` was expected to fail.

It costs such a node's parts a second inspection for at least the minute of rest. If its own version never loads again, or has killed it, the marks last until a rollout or `rollback --to` gives it a version.
A line's only one-slot node needs `plant allow-stop` to go back, as for any swap.
A tester, a model, showed that the marks also outlast the removal of the references, while the own version stays broken. They are on the safe side, and we left that.
