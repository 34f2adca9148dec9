# A later rollout of the same files let a starter lift their own hold

**Found by.** A model that read the code and had written none of it.

**Cause.** Under `two_people`, a lift barred only the starter of those files' latest rollout. A copy under another name can be rolled out elsewhere at the same time.

**Fix.** It also bars the starter of each running rollout whose hold it would end. Barring all earlier starters would leave two people who take turns with nobody who may lift.

**Test.** `TestALaterRolloutOfTheSameFilesLetsNobodyLiftTheirOwnHold`.
