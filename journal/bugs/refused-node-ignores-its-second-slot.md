# A node that refused a rollback ignored a fleet file that gave it two slots

**Found by.** A tester of the core, a model that had written none of the code, as a lead. We have shown it on the rules, and not on processes.

**Cause.** It took its mates from the plan that waited, and its own slots from the plan in force.

**Fix.** Both come from the newest plan.

**Test.** `TestARefusedNodeThatIsGivenASecondSlotFallsBack` failed first.

**Cost.** None found.
