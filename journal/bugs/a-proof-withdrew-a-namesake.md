# A diverged plant's proof withdrew HQ's sound version of the same name

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** HQ had lost a v2, and given that name to another model. A plant proved the lost one bad. HQ rolled back its own, and spared the bad files.

**Cause.** A plant's decision names only the version, and HQ looked that up in its own history.

**Fix.** HQ records the plant's version under a longer name, and reads the plant's decisions in those names. It weighs them only once it has seen the plant's plan.

**Test.** `TestADivergedPlantsProofSparesHQsVersionOfTheSameName` failed before. The tester's script passes, in a copy that gives the name before the plant calls.

**Cost.** A diverged plant's first holds and rollbacks reach the fleet an exchange later.
