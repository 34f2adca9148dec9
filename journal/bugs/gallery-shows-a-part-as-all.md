# A gallery showed some of the references as all of them

**Found by.** A tester of the clients and pages, a model that had written none of the code.

**How it showed.** An agent that had missed an import, and ran alone, showed "0 references" of 20, and "None is known" for a version's misses. The command said that there may be more.

**Cause.** The gallery dropped the listing's notes. Only the overview showed them.

**Fix.** It shows the same notes.

**Test.** `TestControlRoomSaysThatAGalleryMayLackWhatTheOtherAgentHas`, written with the fix. The tester's script had failed before it.

**Cost.** None.
