# A version's name, given twice, stopped a line after a rejoin

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** A line's last node stayed on a v2 that HQ had lost. HQ gave that name to its next model, and the node unloaded the old one as soon as a plan named the new. About 90 parts got no verdict.

**Cause.** HQ let the name be used again, and a rejoin looked for such a clash only among the versions of the plant's next plan.

**Fix.** [HQ records the lost version](a-lost-version-could-not-be-rolled-back.md), and so refuses its name for other files. If it gave the name before the plant called, the rejoin is refused until that name is rolled back.

**Test.** `TestNoPlantRejoinsAnHQThatHasGivenItsVersionsNameToOtherFiles` failed before. The tester's script needs the publish that is now refused. A copy that then takes another name loses no part.

**Cost.** None in availability. A job that counts its versions' names must skip the lost ones.
