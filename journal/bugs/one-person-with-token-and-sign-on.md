# `two_people` counted one person as two, and a publisher could skip the canaries

**Found by.** A reader of the manual and the journal, and a tester who ran what it listed, a model that had written none of the code.

**How it showed.** An admin started a rollout with her sign-on and approved it with the admin token from the safe, and the other way round. Apart from
that, a CI job's file with one wave put a model on every line with no approval.

**Cause.** Every token counted as a person, although nothing says who holds it. A publisher's file was checked only for its criteria.

**Fix.** Where people sign on, an operator's or admin's token that is not bound to an address can neither start a rollout nor be the second person,
and nor can the tokens that count as it. A publisher's file waits for approval if its first serving wave has more lines than the default canaries.

**Test.** `TestWithSignOnAnOperatorsTokenIsNoPerson` and `TestAWaiverInTheFileNeedsApproval`, which failed first.

**Cost.** While the identity provider is down and sessions have run out, nobody starts or approves a rollout. Pausing, cancelling and plain rollbacks
still work by token. Without sign-on, HQ still cannot tell that two tokens are in one hand, nor who set a CI job off.
