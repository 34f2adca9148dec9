# Huge JPEGs took 2 GB, and huge PNGs held other parts up

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** Twelve progressive JPEGs of 200 kB took a node to about 2 GB. Behind twelve huge PNGs an ordinary part waited nearly 7 s.

**Cause.** JPEGs bypassed the bound on memory, and all other pictures queued for it in one line, while they held the buffers and turns that ordinary
parts need.

**Fix.** The header says whether a picture is huge. Those have one buffer and a queue of their own, and the bound is deleted. Answering 503 at once,
as suggested, would fail every part of a model with two such cameras.

**Test.** `TestHugePicturesWaitForEachOtherAndHoldUpNoOthers`, written with the fix, since it uses the new queue. The tester's two scripts showed the
bug.

**Cost.** Progressive color JPEGs of over about seven megapixels are decoded one at a time. The one helper for them keeps its shared memory.
