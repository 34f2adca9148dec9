# Nothing audited who added or removed references

**Found by.** A model that tested the plants' data and the gate.

**How it showed.** A token could switch off a line's test, and only one agent's log said so.

**Cause.** The two calls only logged it.

**Fix.** Who, when and how many is a fact in the catalog, which both agents keep, and shows in the plant's audit.

**Test.** `TestWhoAddedAndRemovedReferencesOutlivesADisk`.

**Cost.** A line keeps its last 200 entries.
