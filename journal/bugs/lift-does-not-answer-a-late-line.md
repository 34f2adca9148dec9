# No lift could end the alarm of a late line

**Found by.** A model that read or tried the first fixes of the gate left it as a lead, and the model that fixed it showed it in a test of the rules.

**How it showed.** A line took a better version after its promotion, in a plant without labels. Its extra rejects rang the alarm, as they would in a rollout. After a lift it rang again at once.

**Cause.** The tripwire heeds lifts only where it has parts that a gate has seen, and such a line has none. With that mended, the lift rang the plant's alarm instead: it took the extra rejects out of the later parts only, which then looked like a surge of lost ones.

**Fix.** Parts under a lifted hold count as seen, and the plant's alarms leave out the line's parts from before it. A hold in a plant with `labels: none` asks for a person at once.

**Test.** `TestALiftAnswersTheExtraRejectsOfALateLine`, `TestAHoldInAPlantWithoutLabelsCallsAPersonAtOnce`.

**Cost.** None.
