# A defect of a new class was passed by the old version

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A detector with three classes was published with a `model.json` that named two. Each crack that it found counted as its failure, and the fallback, which is blind to cracks, passed 8 of 8 with no mark.

**Cause.** A verdict was unmarked unless a listed doubt applied, and the list had only one kind of stand-in.

**Fix.** The rule is turned round (`node.trusted`): a verdict is unmarked only if the version on duty gave it, under an unmarked duty, and not in the place of one that failed. Publishing also refuses too few `classes`.

The same mistake was in two more places. A part that straddled a switch lost the old duty's mark. And a second opinion that crashed or gave no score counted as agreeing. It now counts as a reject, within the cap on marks. One that only refuses the frame's form does not, or a line with a new camera would mark parts for as long as the old version is loaded.

**Test.** `TestAPassIsMarkedIfAnotherVersionFailedOnThePart`, `TestAStandInIsMarkedThoughItHasComeOnDutyMeanwhile`, `TestAPartThatStraddlesASwitchKeepsItsMark` and `TestAModelJSONThatContradictsItsFileIsRefused`.

**Cost.** More parts go to inspectors while a version fails on parts, also one in shadow.

**Marks in plain use.** A line of three nodes with simulated models got 20 parts a second through a good rollout, a rollback, two announced changeovers and a node's restart, once on each release. Release 4: 1052 verdicts, 0 marked, 0 missed. This one: 1054 verdicts, 0 marked, 0 missed.
