# Counts that were not the ones that decided

The gate has several sums of the same labels. Twice it showed or used the wrong one.

## The report on a quick rollback

A model that tested the pages let the gate roll a version back within seconds of a serving wave. In one run of three the report said "no labels yet" and "its counts prove little". Its reason gave 17%, and its table 28%. We did not have that run, and found three causes by reading.

- A wave passes on the labels since its last line joined, and the evidence had only those. A rollback rests on all waves. In a test, the table had 30 labelled defects and that very alert, beside a reason with 530. The evidence of a rollback now has all waves.
- The table's figure came from the bet to pass, and the reason's from the bet that was won. Each picks its own rate of labelling. The proven test now takes that place.
- When a plant decided, the report showed HQ's counts as if they had decided, though they move in batches and come later. And only a proof of a loss reached HQ, not one of a floor. Now each does, and the report says which counts decided.

A plant could have sent its whole evidence with its decision. But decisions are compared for equality between agents, and tables of unbatched counts would show single labels.
The recall in the table still differs from the reason's share, since it includes audits. The report says so.

## `min_labelled_defects`

After a spell of overload and lost labels, the gate was seen to count about 4% of the labelled defects. The setting took the levelled count, which follows the least labelled kind of part.
With 2,000 labelled defects and one kind labelled at 4%, the wave had "80 of the 100", and asked for a further 60,500 to reach 2,500. That shows the rule, not the spell, which we did not play again.

It now counts each labelled defect as one, as the manual says. The tests still use levelled counts, so a pass is as sure as before. Under the default limits they need over 100 levelled defects anyway.

## What a tester found

Both held on real processes. In two rollbacks within 6 s of a serving wave, the report had the labels of both waves, and its test gave the reason's share.
With about 500 labelled defects, a twenty-fifth of the marked parts labelled and a minimum of 3,000, release 5 asked for 44,989 more, and this release for 2,497.
