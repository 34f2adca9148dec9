# A version without `frame` learned the lost region that its predecessor had refused

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** After `rollback --to`, 150 of 150 defects passed unmarked, and after the repair every sound part was marked.

**Cause.** Nodes learned no sizes under a model that states them.

**Fix.** Those sizes become usual too.

**Test.** `TestTheSizesThatOneVersionStatesAreUsualForAnotherThatStatesNone`.

**Cost.** Such models now pay for the look-up of a size with each part, which was not timed.
