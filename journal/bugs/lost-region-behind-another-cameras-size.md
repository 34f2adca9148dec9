# A lost region hid behind another camera's size

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** Two inputs had the same crop. One camera came to send the other's size, and 50 of 50 defects passed unmarked.

**Cause.** The usual sizes were kept by crop alone.

**Fix.** They are kept by input too.

**Test.** `TestEachInputAndEachProductHasItsOwnSizes`.

**Cost.** Models with several inputs learn their sizes anew at the upgrade.
