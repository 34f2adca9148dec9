# One name's hung load stopped the other camera

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** After a power cut, a sound camera had no verdict in 90 s, behind a new name's load that hung.

**Cause.** Of equally urgent loads, the one that began kept the loader for up to ten minutes.

**Fix.** A version that has worked on the node goes first. And a load that has never ended on the line goes behind other names' rollbacks and candidates after a minute, or three times the node's longest load.

**Test.** Two scenarios of `TestChangeovers`: "after a boot a name that has worked loads before a new one" and "a load that hangs holds up no other name's rollback".

**Cost.** A sound first load of that length may begin again.
