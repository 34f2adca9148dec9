# A cut-off plant's holds were lost behind 16 later decisions

**Found by.** A model that checked a record of clients' requests against the promises, and had written none of the code.

**How it showed.** A cut-off plant held 22 versions, and HQ cancelled their rollouts. HQ then heard of 9 to 16 holds, and the other versions served again when they were restarted.

**Cause.** A plan that no longer offers a version settles its hold's order, and after a cut it arrives before the first report. The agent then repeated only its latest 16 decisions.

**Fix.** An agent saves each hold in `Memory.Unrecorded`, and reports it until a confirmation says that HQ's log has it, or does not want it. HQ gives no word on a new rollout of those files while it has yet to commit such a hold. Keeping the orders instead would have needed every plan to list old holds, and a rollback waits for each byte of a plan.

**Test.** `TestAnAgentRepeatsEachHoldUntilHQHasRecordedIt` and `TestHQGivesNoWordOnAVersionUntilItHasRecordedAnEarlierHoldOfIt`.

**Cost.** A field in the agent's memory and one in confirmations. Under a leader of release 4, an agent goes on repeating its holds.
