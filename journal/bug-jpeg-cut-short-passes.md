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
