# A JPEG that was cut short passed a defective part

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** A transfer broke off above a pit, and the station sent its whole buffer, whose rest was zeros or the last part's frame. The plate
was passed in 58 of 58 such frames.

**Cause.** The helper stopped at the last row and never looked for the end marker, and it took any left-over data for padding. Go's decoder skips
left-over data too.

**Fix.** The helper finishes the file, and allows only zeros before markers. libjpeg reports a count of left-over bytes that can span several restart
markers, so looking at that many bytes before the marker would refuse a camera that pads each of them: the count is compared with the zeros before all
markers since the last report. Go's decoder does not say where its scan ended, so a version with the decoder `go` asks the helper, if the node has
one, and heeds only this refusal.

**Test.** `TestAJPEGThatBreaksOffInItsBufferIsRefused`, which failed first for both decoders.

**Cost.** A camera that pads with other bytes than zeros or 0xFF, or that writes no end marker, now gets 400. The decoder `go` decodes each JPEG
twice. A stale tail that happens to have the right length still passes: the format has no checksum.

**Second look.** A tester of this fix, a model, showed that it stopped lines. Whole frames with a byte before each restart marker, 16 bytes before the
end marker, or 1,088 coded rows for 1,080 all got 400, and release 2 had judged them. A count of left-over bytes cannot tell a camera's habit from a
stale tail, and no threshold can: the eight spare rows were 2 kB. So the helper now walks the Huffman codes itself, with libjpeg's tables, whenever a
frame has spare bytes or a run of zeros. Left-over data is another frame's only if it is whole MCUs that end as an encoder ends a scan, if it lies in
one place, and if it is not the rows of a height rounded up. An encoder fills its last byte with ones, so after such a byte fewer than 128 spare bytes
are never refused. A whole scan with zeros in place of its end marker is judged again. `TestWholeJPEGsWithSpareBytesKeepTheirPixels` failed first.

Allowing any few whole rows let 3 of the first test's stale tails through, and allowing heights rounded to 64 let 2 through, so only 16 and 32 count.
The 128 is a compromise and no law: with 256, 2 of the first tester's 29 stale tails passed, each with 206 spare bytes.
What it costs: the walk, which was not timed, for every frame of a camera that pads. Progressive and arithmetic files are not examined, so their
left-over data passes again. Junk can be whole MCUs by chance: 24 of 2,000 frames with 130 random bytes were refused
(`TestNoWholeJPEGIsRefusedForLongJunk`). A stale tail from a frame of nearly the same length mostly goes unseen: 155 of 258 were judged, before this
change and after it (`TestEveryJPEGThatEndsInASlightlyLongerOneIsRefused`). All frames were made with OpenCV or Pillow; none came from a camera.

**Third look.** A tester of the walk, a model, found two kinds of broken frame that the first fix refused and the walk lets through, as release 2 did.
Frames with no end marker, whose rest was part of a longer frame or a non-zero fill byte, got a verdict in 675 of 750 tries, and 375 passed the pitted
plate. `walk_scan` calls a scan whole if its spare data is filler or is not whole MCUs, however long, and that excuses the missing marker. Now only zeros
after the last row excuse it. `TestACutJPEGWithoutAnEndMarkerIsRefused` failed first. The cost: a whole frame that has no end marker, and has spare rows
or non-zero spare bytes, gets 400, though release 2 judged it. Frames with an end marker are treated as before.

And if the camera writes 1 or 16 non-zero spare bytes before its end marker, a broken frame that ends in the last one, 555 bytes longer, passed the
pitted plate in 225 of 225 tries. `spare_mcus` counts a tail only if it is whole MCUs to its very last byte. This is open
(`TestAStaleTailIsRefusedAlsoIfTheCameraWritesSpareBytes`).

**Later** these thresholds were deleted, with the tests that are named here as open: see [whole JPEGs that were refused](whole-jpegs-refused.md).
