# An agent that died early in a cut forgot when it began

**Found by** a model that read the history of the tests. One had been made to wait for the agent's note.

**Cause.** The agent wrote that note only once an exchange had timed out.

**Fix.** It keeps a file's date at HQ's last answer. `TestControlRoomSaysWhatItCannotSee` no longer waits.

**Cost.** The agent sets that file's date as HQ answers. We did not measure that.
