# One person took CI's version past its gate

**Found by** a model that tested access, on real processes. She named it as `--initial` of an unbuilt line, and then sent every line to it with `rollback --to`.

**Cause.** Only the steering commands knew that CI is nobody. And `--initial` counted as a passed gate.

**Fix.** Giving CI's ungated version to a line takes the same command from two people. Under `two_people`, `--initial` leaves a version ungated for all other lines. Reading the other callers showed that one person could also ease the gate of CI's rollout with a fleet file, which now needs `fleet approve`. The tests are `TestAFirstVersionOfSomeLinesHasPassedNoGateForTheOthers` and `TestOnePersonCannotEaseTheGateOfCIsRolloutWithAFleetFile`.

**Cost.** More commands take two. The check runs on the result, so a rollback that gives no line an ungated version waits for nobody.
