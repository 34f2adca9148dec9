# A node that was newer than its agents obeyed no rollback

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** With the package installed everywhere first, a node that rebooted ran release 2 under agents of release 1. It stayed on a withdrawn
version for as long as the tester watched, after HQ's rollback and after the plant's.

**Cause.** Such an agent holds the plan back until the node repeats a field, and sends the plant's rollbacks unsigned. Release 2 read neither.

**Fix.** The node repeats the field, and obeys and saves the unsigned decisions. It repeats those too, or the agent would answer every poll at once.

**Test.** `TestANodeRepeatsTheRetreatOfAnAgentOfTheFirstRelease` and `TestANodeObeysThePlantsRollbackFromAnAgentOfTheFirstRelease` failed first. The
tester's script, which builds release 1, passes.

**Cost.** About twenty lines for the upgrade. Such a node's records still wait in its journal until its agents are upgraded, and it takes no
`allow-stop` from them.

**Also considered.** Changing the order in the manual would have left a rollback depending on which machine happened to reboot.
