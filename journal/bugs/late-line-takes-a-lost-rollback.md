# A late line could take a version whose rollback HQ had lost

**Found by.** A model that read or tried the first fixes of the gate left it as a lead, and the model that fixed it showed it in a test of the rules.

**How it showed.** HQ opened without a plant, and paused its rollouts, since that plant may know of a rollback. It still let a line that had missed a promotion begin to serve that version.

**Cause.** A late offer is no rollout, so nothing paused it.

**Fix.** The opening records the offers of that moment. No line begins one until the absent plants have called, or a person starts its file again with a new reason. `rollout list` says so.

**Test.** `TestNoLineTakesAVersionLateWhileOnlyAnAbsentPlantKnowsOfItsRollback`.

**Cost.** After a power cut of HQ with a plant cut off, late lines keep their older version for as long as that lasts. A field in HQ's state.

**Second look.** The wait ended when the plant's agents reported, although they may have lost their disks too, and the one node that remembers may be unheard. It now lasts until every node at work is heard, and `rollout list` names them. So a dead node of that plant keeps late lines waiting until it is put in maintenance, or the file is started again. `TestNoLineTakesAVersionLateWhileANodeOfTheAbsentPlantIsUnheard`.
