# A plant's page was green under a hold

**Found by.** A model that tested the pages, and had written none of them.

**How it showed.** It said that all nodes were current, a node's page that there was nothing to do, and `plant status` had no holds.

**Cause.** Only the MQTT connector worked out what is held on a line.

**Fix.** That rule is now `Fence.SetAside`. The connector, `plant status` and the plant's pages all use it.

**Test.** `TestEveryPageThatSteersOrShowsAHeldVersionNamesItsHold`, in a browser.

**Cost.** A field in the plant's status.
