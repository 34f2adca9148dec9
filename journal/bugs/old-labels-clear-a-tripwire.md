# Old labels cleared a new tripwire

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** A version passed its shadow, went blind while serving, and tripped. With no label on any later part the wave passed.

**Cause.** HQ tested the labels of all waves. A doubt of references was ended by old labels in the same way.

**Fix.** Only the plant knows when a part was judged, so it keeps each line's parts since the trip, and tells HQ whether their labels clear it. An absent word
is no clearance. A trip outlives its wave while the disagreement gets no worse; a second wire, whose limits lie above the disagreement seen so far, begins a new
one. For references, HQ counts the labels that came after it learned of the doubt.

**Test.** `TestOnlyLabelsOnLaterPartsClearATrip`, `TestAClearedTripStaysSoUntilTheDisagreementGrows`, `TestOnlyLaterLabelsEndADoubtOfReferences` and
`TestDecide`. The second and the last were seen to fail with the fix taken out.

**Cost.** A model with half the false rejects trips nearly every line, and each needs labels on later parts. An agent of an earlier release never says that a
trip is cleared.

**Tried and dropped.** Counting labels from the trip's wave on is not enough: a wave now lasts hours, and its earlier labels would clear the trip at once.
Asking for new labels after each wave's trip was built first. In one bench run the model with half the false rejects then took 1,366 minutes, since every wave
waited for the slowest lab. Keeping the trip across waves halved that.
