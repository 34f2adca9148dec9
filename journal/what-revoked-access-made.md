# What revoked access has made

An HQ that has lost a revocation takes the token again, and its holder can make others. When HQ finds the revocation, it must tell those from the tokens that were made rightfully before it. Two functions decided that, one for a restore and one for a plant's copy or plan. Both compared the clocks of two histories, and testers broke them five times.

## The rule

`hq/rollout/usurped.go` decides it for all cases. A change by revoked access is void unless it is known to have come first. HQ begins a run each time that it opens, and runs never overlap, so these are known:

| Fact | So |
|---|---|
| The other history has the change, or has buried it | It was there before any later revocation |
| The run in which two histories parted came before all their later ones | A change in it precedes the other history's revocations |
| The run that is open, or that a restore has just ended, is the last | Its revocations follow all that another history did |
| A sign-on and its change are in one run | An end of sessions in another run came before both, or after both |

A revocation that a history has merely found may be the other's own, from after its backup. So it counts only against the last run (`TestARevocationThatIsLostTwiceStillVoidsWhatTheOpenRunHasMade`).

## What was weighed

| Option | Why not |
|---|---|
| Compare the clocks, as before | A fast clock spares a thief, and a slow one revokes a rightful token |
| Compare epochs | They leap to the clock at each opening, and so are a clock too |
| Void all that the revoker's history lacks | Replacing the first admin token would end every token that a diverged plant has from it |
| Take any revocation that the other history knows | I built this first. A restore then revoked an admin's successor: `TestARevocationThatHQHasOnlyFoundVoidsNothingInABackupFromBeforeIt` |
| Never spare the last admin, since `hq admin-token` lets her back in | Repeating a lost replacement is the natural thing to do, and must not lock her out |

`TestRandomLostHistoriesVoidWhatRevokedTokensMadeAndNothingThatTheRevokerSaw` knows the true order, and gives each change a random clock. It found that the notes of a buried history counted as changes of the run that buried them, which revoked rightful tokens. A note now names its own run.

## What stays impossible

Each pair leaves the same entries in both histories, but for their times.

- **The only admins have replaced their own tokens in both histories,** or a thief with the old token did so in the second. HQ keeps the new tokens, and names them in the history. If another admin has revoked the old token, or is left, it keeps none.
- **That admin has also revoked a colleague whom the lost history had kept,** or a thief has. HQ takes it for the thief, and the history names `hq admin-token`.
- **Both histories have started again since they parted, and the revoker's once more since the revocation.** The other history's run may lie before the revocation, or between those two starts. HQ revokes the tokens, and names them.

A plan does not name the runs that its history has buried. So if HQ goes back to a history that a restore had replaced, a plan from after the restore counts as not knowing its tokens, and HQ may revoke them too.

A revocation that only a replica's identity folder remembers has no place in any history, and so ends only the token itself.
