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

**Second look.** A tester of this fix, a model, sent gray PNGs of 20 megapixels at 5.4 a second. 18 of 60 got 503, and none under release 2, which
decoded three at once. Counting one byte for a gray pixel would have left color cameras as slow, and a gray PNG with a transparent level does take four.
So huge frames now have three buffers, and share release 2's 256 MiB by their size; other frames still never wait for them.
`TestAsManyHugeFramesAreDecodedAtOnceAsFitTheirMemory` failed first. What remains of the cost: JPEGs that need over 64 MiB, which release 2 did not
bound, are decoded three at a time at most, and alone from 128 MiB. Three helpers may keep their shared memory.
