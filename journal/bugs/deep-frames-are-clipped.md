# A deep frame's resize was clipped at sharp edges

**Found by.** A tester of frames, a model.

**How it showed.** 12-bit noise was up to 45 levels from Pillow's resize of floats, with `pillow-bicubic` or `pillow-lanczos`.

**Cause.** Those filters overshoot, and a node clipped after each direction, as Pillow does for 8 bits only.

**Fix.** [The decoder `strict`](broken-jpegs-are-judged.md) does not clip a deep frame, but at the end for an input of bytes. Published versions must keep their pixels, and so keep the fault.

**Test.** `TestTheStrictDecoderResizesDeepFramesAsInFloats`. The same check still fails for `libjpeg-turbo`.

**Cost.** The table from levels to floats is three times as long for such frames. I did not time that.
