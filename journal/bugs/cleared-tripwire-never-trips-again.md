# A cleared tripwire did not go off again when the version went blind

**Found by.** A model that read the gate's fixes gave the lead. The gate's owner, a model too, showed it in a test of the gate, and not on processes.

**How it showed.** A version passed half of the old one's rejects, and 160 labels cleared that. It then passed all of 400 more, and served on as cleared.

**Cause.** A cleared trip goes off again at 10% above the disagreement since the trip. That was a running mean, which included the parts on trial. After a short past, or a slow
fall, the limit rose as fast as the disagreement.

**Fix.** The limit rests on the lowest that the mean has been, with a margin of one over the root of the count, so that a lucky start does not set it.

**Test.** `TestAClearedTripGoesOffAgainHoweverSoonOrSlowlyTheVersionGoesBlind`, which failed first in both ways. With only 80 labels it passed without the fix, for another reason: the
unlabelled parts thinned the weights until the clearance lapsed.

**Cost.** A share of false rejects that drifts upwards trips again sooner, and needs new labels. In nine runs of the bench each, a model with half the false rejects shipped in a median of
724 minutes before and 802 after, which so few runs cannot tell apart. On an unused seed, 60 runs gave 706, where 100 earlier ones on another had given 654. None needed a person.
