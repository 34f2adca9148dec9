# The feed exited 0 without the records that only the roomier agent had

**Found by.** A model that tested the clients and connectors on real processes.

**How it showed.** It gave 179,988 of 440,000.

**Cause.** An agent took its own oldest record for the plant's.

**Fix.** One that has deleted records for room answers a call without a cursor as `rewound`, so the command prefers the other.

**Test.** `TestAnAgentThatHasDeletedRecordsForRoomSendsANewReaderOn` fails with the fix taken out. The tester's script and its control pass.

**Cost.** If both have, a new reader exits 3.
