# After a rejoin, a lost version that still served could not be rolled back

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** A line's last node stayed on a version that HQ had lost. Its rollback exited 2. The rollback of the same files under another name counted the node as confirmed while it judged on. A suspension of such a version was never decided, and a plant's proof against it withdrew only its name.

**Cause.** HQ knew these versions only through its note on the diverged plant, which only `rollback` read and a rejoin dropped.

**Fix.** HQ records each version of a diverged plant's plan that it lacks, without its bytes. The separate path for rolling one back is gone.

**Test.** `TestALostVersionCanBeRolledBackAfterItsPlantHasRejoined` and `TestADivergedPlantsProofWithdrawsTheFilesOfALostVersion` failed before. The tester's scripts pass.

**Cost.** None in availability. Such versions are listed as deleted.

**In the plant.** After the rejoin, `plant rollback` did not know the version either. To take the bare name would have left a twin in service, so the agent now keeps the files of the 64 versions that its plans dropped last. `TestAPlantCanRollBackALostVersionThatStillServesAfterARejoin` and, on real processes, `TestAPlantRollsBackALostVersionAfterItsRejoin` failed before. An agent that has never had a plan with the version still refuses, with exit 2, and the other agent or HQ takes the command.
