# A cut-off plant's rollback was lost if HQ had rolled the files back and published them again

**Found by.** A model that tested the core on real processes, and had written none of it.

**How it showed.** While p02 was cut off, HQ rolled v2 back on a false alarm, and published it again as v2b. p02 then rolled v2 back for a real fault. After the link healed, v2b's rollout gave p02 the same files, which gave 796 unmarked verdicts.

**Cause.** [An earlier fix](plants-rollback-spares-an-earlier-twin.md) extends a plant's rollback to the files' latest generation. `Heard` did not reach it for a name that HQ had withdrawn.

**Fix.** It does, for the first rollback of those files that HQ hears from the plant. That goes for a proven loss too, which here stays in its plant and pauses the rollout, since a person has overruled the fleet's rollback.

**Test.** `TestAPlantsLateRollbackEndsTheFilesThatHQHadRolledBackAndPublishedAgain` and `TestAnOvertakenRollbackInAPlantTakesNoLinesLastVersion` failed before. The tester's script passes.

**A changed test.** The model in `TestNoOrderOfEventsBringsWithdrawnFilesBack` let a name outlive every rollback of a name that was known to be withdrawn, and so demanded this bug. It now lets it outlive only those that HQ knew, and fails without the fix.

**Cost.** A plant that only obeyed HQ's call needs one more name, if HQ hears of that after the files were published again. So does one that is first told to roll back the old name after that: only HQ's history names the new one, and not the plant's answer.

## Limits that stand

- If the plant already had HQ's rollback, and a line there has only the new name, that name stays, which plain `kestrel history` does not show. The agent has taken the order for one that changes nothing, and has asked for no `--without-fallback`. Ending the name would break the promise that a last version goes only with that flag. HQ [guesses whether the plant had it](hq-guesses-whether-a-plant-had-its-rollback.md), which is a known issue.
- The new name also stays if HQ knows it only from a lost history. That history may have heard the rollback first, and then a person has overruled it with `publish --from`. The order of the two was lost with it, so either choice undoes a person's decision in one of the cases.
