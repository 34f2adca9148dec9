# A webhook's receiver that answered 410 to a retry was tried again each minute

**Found by.** A model that tested the clients and connectors, and had written none of them. It was a lead, and the test showed it.

**How it showed.** Events that had been set aside kept coming until a new one was due.

**Cause.** Only a first delivery looked for 410.

**Fix.** Every attempt does.

**Test.** `TestAReceiverThatAnswersGoneToARetryGetsNoMore`.

**Cost.** None.
