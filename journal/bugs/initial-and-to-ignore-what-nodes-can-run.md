# `--initial` and `--to` did not say that nodes cannot run the version

**Found by** a tester, a model, as a lead. It was not shown on processes.

**How it showed.** `rollout start` names the nodes that lack a model's runner or its JPEG helper. A version that came by `fleet apply --initial` or `rollback --to` got
only "will serve", and the operator learned of the failed loads from status.

**Cause.** The check was a part of preparing a rollout.

**Fix.** Both answers, and their previews, have the same warnings. Neither command is refused: nothing may hold up a rollback, and the lines of an `--initial` have no
version to lose, while the rest of their fleet file may be urgent.

**Test.** `TestAVersionThatComesWithoutARolloutNamesTheNodesThatCannotRunIt`. It calls new functions, so it could not be run before the fix.
