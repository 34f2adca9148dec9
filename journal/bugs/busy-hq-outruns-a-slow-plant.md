# After a new token, a plant on a slow link took no plan while the epoch kept rising

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A plant had a round trip of 1.5 s, and other rollouts raised the epoch once a second. After `token create` for that plant, it went on serving a cancelled version for all 90 s of the test. Withdrawals still took effect, but were not confirmed.

**Cause.** A plan with a new token or fleet file waits until HQ calls its epoch current. Each later plan had that token too, so it began the wait again, and HQ's answer always had a later epoch.

**Fix.** While a plan waits, the agent asks HQ for a digest of the tokens and of what the plan has from the fleet file. It takes the plan if that is its own, and a later plan with the same digest keeps the wait. A model that tried to break this had a plant take a plan that HQ had lost, once the operator had applied the same file again. So the digest covers HQ's run too. We did not record in HQ's state the epoch of the last such change, since replicas of release 4 would not keep it.

**Test.** `TestAPlanThatIsSetAsideIsTakenWhileTheEpochOutrunsTheLink` fails without the agent's part, and `TestHQConfirmsTheTermsOfAPlanThatItHasSuperseded` without HQ's. In the finder's script the plant now obeys in 2 s.

**Cost.** The exchange gains `want_terms` and `terms`, and the leader builds a plant's plan once more for each such question. With release 4 at either end the wait is as before.
