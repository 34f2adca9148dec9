# Whole JPEGs that release 2 judged got 400

**Found by.** Two testers of the fixes for [broken transfers](jpeg-cut-short-passes.md), both models. The comparison below, which I (a model) ran, found three more kinds.

**How it showed.** Frames with zero padding under a flat lower edge, with long junk, or with junk and no end marker were refused. So were frames with more spare rows
than a rounding to 32, with a marker in their junk, or padded with an earlier frame's bytes. Such a camera's line would have stopped at the upgrade.

**Cause.** The helper guessed from the spare bytes: 128 or more of them, whole blocks, in one place only, a height rounded to 16 or 32, zeros that run on. And it read
the markers after the last row, which release 2 never did.

**No fact tells every stale tail from a whole frame.** I cut 1,000 noisy plates at a random byte, and put a slightly longer frame's bytes behind the cut. I decoded each,
encoded the pixels again with OpenCV, and compared. For 94, that whole file without its end marker was, byte for byte, the start of the broken one. So the same bytes are
a broken frame and a whole frame with spare bytes, and the old rules refused all 94. Zeros are the same where optimized tables make them the codes of a flat block.

A third tester, a model, lost a packet of 1,400 bytes in such frames, of a disc on black, and 60 of 200 defective parts passed under the old rules. It proposed to refuse a
run of zeros that spans the end of the last row and has data after it. Those are also the bytes of a whole frame with a flat lower edge, zero padding and a trailer, or
with an earlier such frame as its padding. So I did not add that rule, and 143 of its 200 now pass. That is the highest price of this choice that I know of.

**The choice.** Where both readings are possible, the frame is judged, as in release 2. Refusing costs a camera with such a habit its line, at an upgrade, and nobody at
the plant can change its firmware. Judging can pass a defect, but only if a transfer breaks and the station also sends bytes that it never received, which the station can stop doing.

**Fix.** The thresholds are gone. A frame is refused only for codes that no encoder writes: a block that overruns, an impossible level, a full block of one repeated byte,
or a scan that goes on within a byte and ends in the middle of a row. Nothing after the last row's segment is read, and a single scan needs no end marker.

**Comparison.** The three helpers' C code was built as libraries, and given the same frames: 1,000 pictures (noise, plates on black, flat, ramps, stripes, dead pixels,
photographs) from Pillow and OpenCV, gray or in three subsamplings, at quality 5 to 100, with standard or optimized tables, restart markers, and one in ten progressive.
Each had 20 kinds of ending. No frame came from a camera. Every frame that release 2 and the new helper both judged had the same pixels.

| Whole frames refused, of 1,000 | Release 2 | Before | Now |
|---|---|---|---|
| Plain; or with fill bytes, junk without markers, bytes before restart markers or after the end (7 kinds) | 0 | 0 | 0 |
| Zeros before the end marker | 0 | 14 | 0 |
| Junk with markers | 89 | 936 | 89 |
| An earlier frame's end as padding | 51 | 534 | 50 |
| Up to 63 spare rows; and with junk too | 0; 0 | 634; 358 | 0; 0 |
| No end marker: bare; zeros; junk; spare rows | 961; 94; 94; 171 | 961; 108; 1,000; 998 | 94 each, the progressive ones |
| Last byte filled with zeros, then junk; or an earlier frame's end | 0; 51 | 5; 597 | 0; 50 |
| Last byte filled at random, then under 8 bytes of junk; or under 200 | 0; 0 | 1; 4 | 0; **2** |

| Broken frames judged: standard tables (of 528); optimized or progressive (of 597) | Release 2 | Before | Now |
|---|---|---|---|
| Cut, with or without an end marker | 0; 0 | 0; 0 | 0; 0 |
| Zeros to the end of the buffer | 274; 264 | 0; 0 | 0; 88 |
| The same, and an end marker | 274; 308 | 0; 44 | 0; 132 |
| A packet of zeros | 83; 177 | 0; 37 | 0; 112 |
| A random fill byte | 273; 257 | 0; 0 | 19; 17 |
| The tail of a like frame | 206; 105 | 116; 101 | 147; 52 |

**The one assumption.** The 2 are the only frames of 20,000 that release 2 judged and this helper refuses. Their encoder, which I made up, breaks the standard's rule on
the last byte, and its junk happens to be whole blocks. I tried leaving that rule out: all 29 stale tails of the first tester's case were then judged, against 12 with it.
Of the 1,000 stale tails above, release 2 judges 992, the old rules 5, and these 177.

**Test.** `TestNoWholeJPEGIsRefusedForLongJunk`, `TestNoWholeJPEGWithAFlatLowerEdgeIsRefusedForZeros` and four new kinds in `TestWholeJPEGsWithSpareBytesKeepTheirPixels`
failed first. `TestAJPEGWhoseCodesEndInTheMiddleOfARowIsRefused` and `TestAJPEGThatEndsInAFillByteIsRefused` guard what is still refused.
`TestEveryJPEGThatEndsInAnEarlierFrameIsRefused` is expected to fail.

**Cost.** More broken frames are judged than with the guesses, and none that release 2 refused. The comparison also ran without a report from the address and undefined-behaviour sanitizers.
A padded frame is still walked: 1080p of 360 kB took
17 to 29 ms against release 2's 11 (20 to 26 before), in two quick trials on a busy machine.

**Later** new versions got [a stricter decoder](broken-jpegs-are-judged.md). This file still describes `libjpeg-turbo`.
