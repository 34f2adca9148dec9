# A node that missed the hold of an offer led its line back to it

**Symptom.** A node that was cut off through the hold and the lift of a late offer still reported that HQ had invited it. In a freeze HQ would then give its whole line the word.
A model found this by reading, and the test showed it.

**Cause.** The rule that voids such an invitation left out offers, since a node without one gives the offer up.

**Fix.** The exception is gone. Giving an offer up needs no word, and takes the node to where the hold has sent its mates.

**Test.** `TestANodeThatHasMissedTheHoldOfALateOfferLeadsNoMateToIt`, on the rules.
