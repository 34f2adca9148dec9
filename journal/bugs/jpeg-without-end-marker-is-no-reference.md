# A whole JPEG without an end marker cannot be imported as a reference (open)

**Found by.** A model that tested the clients, on real processes.

**How it showed.** A node judged the frame, and `plant references add` exited 2, calling it cut short.

**Cause.** The import looks for the end marker. A node reads the scan's codes, in `kestrel-jpeg`.

**Not attempted.** Only the codes tell such a frame from a copy that broke off. Dropping the check would import pictures that no node can read, and [an agent decodes nothing](reference-bmp-cut-short.md), so that a small
file cannot take much memory. The refusal is loud, and appending the marker leaves the pixels as they are.

**Test.** `TestAWholeJPEGWithoutAnEndMarkerIsNotCutShort` is expected to fail.
