# A new machine took every retired plan key

**Found by** a model that read [the fix for diverged plants](new-machines-of-a-diverged-plant-refuse-its-plan.md). It was shown on the rules.

**How it showed.** After any start of HQ, and until its plant had reported, a machine enrolled with key 0. Whoever had a stolen key and a machine in that plant could give it its first plan.

**Cause.** HQ did not know which key such a plant has, and so allowed all.

**Fix.** It records the key that was in force when it began to wait for the plant, and then that of the plan which a diverged plant shows. `TestANewMachineTakesNoPlanKeyOlderThanItsPlantCanHave` failed first.

**Cost.** A field in HQ's state. If a restore takes HQ to a history with a later key than an unheard plant's, that plant's new machines refuse its plan.
