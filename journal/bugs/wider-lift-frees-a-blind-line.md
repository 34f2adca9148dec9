# Lifting a wider hold freed a blind line, and answered no sound one's alarm

A model that had written none of the code found all of these on real processes. Its station chose each part's id by what the two simulated versions would say of it, so that a loss could begin on any line at any time.

**By labels.** Two of a plant's three lines passed every defect, and their labels were late. Their alarms became one hold of the plant, and the third line's labels lifted it 19 s later, since the pool leaves out lines without labels.
In a rollout the blind lines then served until the run ended, because the parts under the hold had become the tripwire's known share. After a promotion the plant was held and lifted in turn, five times in two minutes.

Before the lift, such a line now gets a hold of its own. We did not keep every line's hold beside the plant's: after a harmless change each line would then need about 60 defects of its own, where the plant needs that many in all.
Nor did we delay the plant's lift, since one line without labels would then hold all the others. A line with under about seven lost parts during the hold still gets the version back. `TestOtherLinesLabelsGiveNoBlindLineItsVersionBack`.

**A sound version flapped.** That test's control, in which all lines only drop their false rejects, was held and lifted six times in two simulated hours. The lines' alarms had been replaced by the plant's hold, but only a lift of their own raised their margins.
The surge and label alarms now also take the share that their plant's hold has cleared, as the collapse alarm did.

**By a person.** A blind line was held, and then the fleet on a drift in false rejects. The only command that ended the fleet's hold ended the line's too, and the line's alarm never rang again: it passed 955 defects in that run, and the others about 20 each.
A lift now ends only the scope's own hold. Asking whether one *stands* there would let a repeated command free the lines, so the rule asks whether the scope has ever had one. `TestLiftingAWiderHoldLeavesALinesOwn`.

**Two untrue texts.** A split line's hold, which no label can lift, was said to last "until labels clear" it, and called nobody for a day. A doubt that rested on the old version's own catches read "misses 0 reference defects", beside a table with 316.
