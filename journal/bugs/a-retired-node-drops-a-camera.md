# A retired node dropped a camera before its turn

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** While its peer restarted, it went on with two of three cameras, and over 150 parts had no verdict.

**Cause.** It read its slots from the newest roster, which lacked it.

**Fix.** It keeps those of the plan in force. Such a node also ignored a hold in the newer plan, and now marks its verdicts.

**Test.** `TestARetiredNodeKeepsItsSlotsUntilItsTurn` and `TestARetiredNodeThatAwaitsItsTurnMarksAHeldVersion`.

**Cost.** None.
