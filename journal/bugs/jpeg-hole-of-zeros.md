# A JPEG with a hole of zeros passed a defective part

**Found by.** A tester of the fix for [JPEGs that are cut short](jpeg-cut-short-passes.md), a model that had written none of the code.

**How it showed.** A frame broke off above a pit, the buffer had zeros from there on, and the station added the end marker. The plate was passed in 29
of 29 such frames. Release 2 did the same.

**Cause.** libjpeg decodes zeros as rows, and the helper took the remaining zeros for padding.

**Fix.** The helper walks the codes of a frame that has a run of zeros. With the standard tables, zeros decode as blocks of 63 equal coefficients,
which no picture has, and one such block refuses the frame. That also finds a lost packet in the middle. A limit on runs of zeros would not do: with
optimized tables, zeros can be the true codes of a flat area. There the frame is refused only if the run begins within the rows and goes on after them.

**Test.** `TestAJPEGWithAHoleOfZerosIsRefused`, which failed first. It has the standard tables; the rule for optimized ones has no test.

**Cost.** With optimized tables in which zeros are a flat block, a hole that happens to hold the right number of blocks is not seen. Progressive files
are not examined.
A whole frame with such tables is refused if its last rows are flat, its codes end with a full byte, and 128 or more zeros follow, or zeros and no end
marker: a hole gives the same bytes. In a sweep of 384 whole frames from Pillow (gray and three subsamplings, with six kinds of ending), those were the
only 16 refused, all of one even gray. The sweep, and 15 mutations of each frame, ran without a report from the address and undefined-behaviour sanitizers.

**Third look.** A tester of this fix, a model, showed that the cost is not confined to frames of one even gray. Of 400 whole frames of a plate on a
black ground, at quality 60 with optimized tables, and padded with zeros to a multiple of 512 bytes, 40 were refused. Release 2 judged them all.
The cause, from reading `walk_scan`: the flat last rows are coded as zeros, and about one frame in eight ends with a full byte, so that no closing ones
part the rows from the padding. This is open (`TestNoWholeJPEGWithAFlatLowerEdgeIsRefusedForZeros`). All frames were made with Pillow or OpenCV.

**Later** the rule for optimized tables was deleted: see [whole JPEGs that were refused](whole-jpegs-refused.md).

**Without the helper.** The decoder `go` must work on a node that lacks `kestrel-jpeg`, and there it still judged such frames. It needed no second reader of the codes after all.
Where the tables make zeros a block whose coefficients are all alike, the node overwrites a few bytes, two blocks into each long run of zeros, with bits that are no code. Go's decoder skips
them in padding, and fails on them in a row. `TestTheDecoderGoRefusesAHoleOfZerosWithoutTheHelper` failed first. It costs a search of the file, and a copy of one that has such a run.

I (a model) compared the decoder with and without this on 1,500 made-up pictures from Pillow and OpenCV, each with ten kinds of padding. None came from a camera. All 14,647 frames that
decoded before have the same pixels, and 6,760 of them were overwritten somewhere.

| Broken frames judged, before and after | Standard tables (of 347) | Optimized (of 268) | Progressive (of 63) |
|---|---|---|---|
| A packet of 1,400 zeros | 105, 0 | 74, 24 | 4, 4 |
| Zeros to the end, and an end marker | 221, 0 | 172, 41 | 25, 25 |

The rest is [what no earlier decoder can refuse](whole-jpegs-refused.md), with the helper or without.

A second reader, a model, ran the earlier test's own frame against the fix, and it is still judged. Its zeros stand for the last blocks only, so the decoder ends before the overwritten bytes.
`TestTheDecoderGoRefusesZerosForTheLastBlocksWithoutTheHelper` is that test, and is expected to fail.

**A closer mark was tried,** and not kept. With the standard tables a block of zeros is 24 bytes. The table counts the frames still judged when the last 1 to 399 bytes of one noisy frame become zeros.
The whole frame was made bit by bit: two blocks, neither of them all alike, with 47 bytes of zeros across their border. No camera is likely to write it.

| The mark lies | Broken frames judged | The test's frame | The whole frame |
|---|---|---|---|
| 64 bytes into the run, as now | 92 | Judged | Judged |
| 48 bytes | 72 | Judged | Judged |
| 24 bytes | 38 | Refused | Refused |

So the mark that passes the test takes a verdict from a whole frame of a published version, and still leaves the fault for shorter holes. The mark at 48 bytes gains less than one block of 8 by 8 pixels, in the frame's last corner.
