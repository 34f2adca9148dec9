# A rollback's preview promised what did not happen

**Found by.** A model that tested the pages, and had written none of them.

**How it showed.** A line whose products filled its last node's slots would "fall back", and then refused. A line that references kept on the old version would "fall back" to it. By the code, a held version was promised as a fallback.

**Cause.** The preview took every node with several slots to swap freely, and knew neither holds nor references.

**Fix.** It counts the names that have a better claim to a slot, passes over held releases, and sees what a line already serves. The first is worked out from nodes' reports, which are a few seconds old, so it can be wrong during a changeover.

**Test.** `TestPagesPromiseOnlyWhatALineWithSeveralProductsWillDo`, which also presses the button, `TestAHeldVersionIsNoFallbackToCountOn` and `TestALineThatItsReferencesKeepOnTheOldVersionDoesNotFallBack`.

**Cost.** None.
