# A line that refused a missed version showed as `current`

**Found by** a model that tested the core on real processes. The fix is a model's too.

**How it showed.** A line's references left v2 in doubt. Its plant was cut off, v2 was promoted, and the plant returned in a freeze. The nodes rightly kept their version,
but status called them `current`, also after the freeze, and listed nothing that needed a person.

**Cause.** A node reported a missed version that it would take, or that had failed to load. One that the references held was neither.

**Fix.** The node reports `refused` with `worse_on_references`, as it does of a version that was not missed. Only the report changes.

**Test.** `TestANodeShowsThatItRefusesAMissedVersion` failed first. On processes, status lists the line in the freeze and after it, and the next rollout reaches it.

**Left as it is.** The plan keeps the mark while no node of the plant has the files. That holds nothing up: once the references allow the version, the nodes download it, and the wait ends in the next window.
