# A spare with a join token that was just made exits 1

**Found by.** A model that tested the operator's tools, and had written none of them.

**How it showed.** 5 of 6 spares failed if started at once, and none after 3 s. One run on release 4 had no failure, so this may be a regression.

**Cause.** The agent's plan lacks the token, so it asks HQ, which lacks the plant's order and refuses for good.

**Fix.** The agent answers 503, and so the spare asks again, if an order waits, the plan lacks the token, and HQ has refused only because the name is taken. Every other refusal stays final. The agent knows that one by its first words, which release 4 has too.

**Test.** `TestASpareWaitsForThePlanWithItsJoinToken` failed first. In the finder's case all 6 spares now judge.

**Cost.** In a plant that gets no plan, as one that has diverged, such a spare waits and logs why, where it used to exit.
