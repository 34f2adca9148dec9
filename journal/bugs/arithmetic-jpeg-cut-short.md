# An arithmetic JPEG that was cut short was passed

**Found by.** The model that mended [the loss of whole scans](jpeg-without-its-last-scans.md), in trying the other codings.

**How it showed.** A picture of a pitted plate was cut at each of 705 places, and closed with an end marker. A node passed 437 of them unmarked.

**Cause.** Arithmetic codes may end anywhere, and libjpeg supplies zeros without a warning.

**Fix.** Every such file is a doubtful frame.

**Test.** `TestAnArithmeticJPEGThatIsCutShortIsInDoubt`.

**Cost.** A line that sends them must change its coding, or set `spare_bytes`.
