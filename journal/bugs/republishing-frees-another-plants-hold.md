# Undoing one plant's rollback freed another plant's hold

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** p01 held v2, and p02 rolled it back. After `model publish --from`, the same files served in p01.

**Cause.** A hold stops at its files' generation, which a rollback in any plant raises.

**Fix.** Publishing carries the hold on to the new generation, unless HQ or the hold's own plant has rolled the files back.

**Test.** `TestUndoingOnePlantsRollbackEndsNoHoldOfAnother`.

**Cost.** Such a publish raises the epoch, and the held plant needs labels or a lift before it serves the files.

**Not taken.** Ignoring the generation. The hold of a withdrawn version would then outlast `--from`, and nobody could lift it.

**The finder's script is outdated.** It takes the routine hold of a later wave for an alarm. A corrected copy passes, and another model saw it fail on release 4.
