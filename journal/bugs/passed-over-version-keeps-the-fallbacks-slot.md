# A version that a line had passed over kept its fallback's slot

**Found by** an owner of the area, a model, by reading. It was shown in a node's rules, not on processes.

**How it showed.** A two-slot node on v2 unloaded v1 to score v3, and then passed v3 over. It never loaded v1 again. So v2 had no second opinions and no stand-in, and its rollback needed a load.

**Cause.** A node loads its fallback only when no newer version is due, and one that it refuses is still due.

**Fix.** A newer version that is proven worse yields to the fallback. The node reports `worse_on_references` throughout.

**Test.** `TestANodeThatPassesAVersionOverLoadsItsFallbackAgain`, which failed first.

**Cost.** If the references change, the node loads the newer version again.

**Not covered.** A newer version that fails to load keeps the slot free for its retries, as before.
