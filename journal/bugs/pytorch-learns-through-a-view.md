# A PyTorch model that learns through a view passes defects unmarked

**Found by.** A model that tried an earlier fix, and had written none of it.

**How it showed.** After one spike, a defect that had been rejected passed.

**Cause.** `is_written` follows only slices, and not every result with `alias_info`.

**Fix.** None was finished.

**Test.** None.

**Cost.** None.
