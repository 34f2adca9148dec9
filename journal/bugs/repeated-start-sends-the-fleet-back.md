# A repeated emergency start sent the fleet back

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** v2 and then v3 were shipped as emergencies. The first command was repeated, and every line left v3.

**Cause.** Any reason counted as consent to send lines back, and an emergency always has one.

**Fix.** A reason that a start of those files gave before the newer version came is no consent.

**Test.** `TestARepeatedStartSendsNoLineBackOnItsOldReason`.

**Cost.** To send lines back to a version a second time, the reason must differ.
