# A late message hid that a mate had stopped in order

**Found by** a model that ran the simulation's scenarios on 40 seeds in the place of two.

**How it showed.** At seed 21, a node was told to stop while it tried the line's fallback. Its mate waited 20 s before it began the rollback, as it does for a node that the load may have killed.

**Cause.** A node kept whichever of a mate's words arrived last. A trace showed both an older answer and an older question arriving after the word that the mate was stopping.

**Fix.** Each word carries its sender's boot and clock, and an earlier one of the same boot replaces no later one. Words of the first two releases have neither, and go by arrival as before.

**Test.** `TestALateWordDoesNotHideThatAMateHasStoppedInOrder`. The scenario, "a mate that goes away while it tries the fallback blocks no rollback", passes on 500 seeds.

**What failed.** We first ignored only an answer that contradicted a question from the same round. The late question got past that.

**Cost.** Two more fields in the messages between mates.
