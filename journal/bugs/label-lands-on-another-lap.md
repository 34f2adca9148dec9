# A label with the exact `judged` landed on another lap's part

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** Ids came round every half hour, and the node's clock was half an hour slow. Labels that came before their records all went to the lap before, for good.

**Cause.** A label's time was matched against the agent's clock too, and the first part that fitted kept it.

**Fix.** Once an id has two parts, only the node's clock counts, and the first part gives back what no longer fits. A sender's time is read by the plant's clock only when no record can be missing, and is refused if the two clocks name different parts. The agent's call for the latest records now includes those that await a second opinion.

**Test.** `TestALabelWithItsExactTimeGoesToNoOtherLap`, which failed before, and `TestBothAgentsGetOneResultFromTheSameFacts`. The last sentence of the fix has no test.

**Tried or weighed.** At first the agent stored such a label with its sender's time, and weighed it against the doubtful part's labels all the same. The seeded test, which left that step out, lost a label in its first seed; the rule now lives in `Place`, which gives the label no part.
