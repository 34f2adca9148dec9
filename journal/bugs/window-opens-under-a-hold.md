# A plant whose window opened got a version that was held on its canaries

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** Both plants that had the version were held. The third one's window opened, and the version passed 42 of 42 defects there.

**Cause.** `heldAtWindow` looked only at the opening plant's lines.

**Fix.** No plant opens while the wave waits for an alarm's hold.

**Test.** `window_under_a_hold.txtar` in `internal/hq/tracker`.

**Cost.** A plant can miss its window on a false alarm elsewhere.

**A line that was still downloading** got its lease after such a hold. HQ now gives none to a line that has not begun, while the wave waits for an alarm that rang after it let that line serve. Held lines keep theirs, or no shadow could lift the hold. `TestALineThatIsLateForItsWaveDoesNotBeginUnderAnothersAlarm`.

**The finder's script is outdated.** It takes the routine hold of a later wave for an alarm. A corrected copy passes, and another model saw it fail on release 4.

**What a tester showed.** A model found that a line whose nodes all restart under another plant's hold waits too, and that status said it had never begun. It still waits, and status now says only that it does not serve the version.
