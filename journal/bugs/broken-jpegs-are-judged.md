# Broken JPEGs were judged, also by new versions

**Found by.** Three testers, all models: of [frames that end in an earlier one](jpeg-cut-short-passes.md), of [holes](jpeg-hole-of-zeros.md), and of lost packets.

**How it showed.** After the rules that [refused whole frames](whole-jpegs-refused.md) were deleted, 12 of the first tester's 29 stale tails passed a plate with a pit.

**Cause.** The same bytes can be a broken frame, or a whole one from a camera that writes spare data. One rule served all versions, and it had to judge them, since a
version that serves must not begin to refuse a camera's frames at an upgrade.

**What tells the two apart** is not in one frame. It is whether the camera always writes so, and a rollout measures just that, on each line, while the old version still judges.

**Fix.** Publishing records a new decoder, `strict`. The helper's walk now has a third result, doubtful: the codes are followed by more than 8 bytes that are not one filler byte, or
by a filler in which the codes already end. Only `strict` refuses that. Both decoders still share one decoding. Three other things had to hold:

- A doubtful frame counts against a candidate, also on a one-slot node, where a damaged one does not. Otherwise a version could become good on a line whose frames it refuses.
- On a two-slot node the previous version judges what the serving one refuses, and would have passed the defect after all. Forbidding that would stop a line with such a camera, so
  its verdict is marked `reinspect`.
- A folder that release 2 published has another digest now. The command works out all three forms, so that publishing it again changes nothing, and a withdrawn one is recognised.

The same decoder mends two faults that had waited for one: it refuses a [16-bit TIFF whose white is zero](tiff-tags-ignored.md), and does not clip a deep frame's resize.

**Comparison.** I (a model) ran the earlier comparison again, on the same made-up frames. None came from a camera. `libjpeg-turbo` gave every one of the 20,000 whole frames the answer that it
gave before. A smaller run under the address and undefined-behaviour sanitizers had no report.

| Broken frames judged: standard tables (of 528); optimized or progressive (of 597) | Release 2 | `libjpeg-turbo` | `strict` |
|---|---|---|---|
| Zeros to the end of the buffer, and an end marker | 274; 308 | 0; 132 | 0; 0 |
| A packet of zeros | 83; 177 | 0; 112 | 0; 14 |
| A fill byte | 273; 257 | 19; 17 | 0; 0 |
| The tail of a like frame | 206; 105 | 147; 52 | **102; 34** |

| Noisy plates that end in another's bytes: the share judged | Release 2 | `libjpeg-turbo` | `strict` |
|---|---|---|---|
| 512×120, equal noise (1,000 tries) | 61% | 23% | 17% |
| 640×480, equal noise; noise that varies by 5% (400 each) | 54%; 49% | 17%; 18% | 7%; 0.3% |
| 1920×1080, the same (200 each) | 56%; 43% | 15%; 19% | 4%; 0 |

So `strict` closes the holes and the fillers, and much less of the stale tails between frames that are very alike. In the second table, every frame that it judged had no spare byte at all: the
tail had just as many blocks as were lost. In another run of the first row, 99 of the 172 were byte for byte what OpenCV writes for their pixels. No rule on one frame can refuse those.

| Whole frames refused, of 1,000 (94 are progressive) | `libjpeg-turbo` | `strict` |
|---|---|---|
| Plain, bytes after the end, or 0xFF before it | 0 | 0 |
| Another filler; up to 3 bytes before restart markers; a word of junk | 0 | 94; 46; 28, all progressive |
| Zeros before the end marker | 0 | the progressive, and 14 with optimized tables |
| Longer junk, or spare rows | 0 to 89 | 807 to 1,000 |

**Test.** `TestTheStrictDecoderRefusesBrokenTransfers` has the inputs of the two tests that still fail for `libjpeg-turbo`. `TestTheStrictDecoderTakesPaddingAndDoubtsOtherSpareBytes`,
`TestAStrictCandidateIsCancelledWhereACameraWritesJunkAndCostsNoPart`, `TestAnOlderVersionThatStandsInOnADoubtfulFrameMarksItsVerdict`, `TestAFolderThatRelease2HasPublishedIsStillKnown` and
`TestNoRolloutOfAStrictVersionStartsOnNodesOfRelease2` were written with the fix. The first tester's case now passes 0 of 29.

**Cost.**
- A fleet with one camera that writes junk or spare rows has its next rollout cancelled, and must name the earlier decoder for that model. If every frame has junk, no part is lost. With junk
  in one frame of eight, in one trial each, two-slot nodes lost no part and marked 36, and one-slot nodes gave 24 parts no verdict before the gate cancelled.
- No gate stands before `--initial`, or before a camera that is fitted later. If it writes junk and no earlier decoder is loaded, its frames get 400, which names the remedy.
- Nodes of release 2 cannot load such a version, so HQ refuses its rollout until they are upgraded.
- The same folder, published by release 2 and again by this one, is no twin. A rollback of either only names the other.

**Weighed, and not built.**
- Comparing a frame with earlier ones would prove a stale tail, even a perfect one. But the earlier frame may have gone to a mate, or never have been sent, and two whole frames can share their
  end, as under a fixed caption. A verdict would also depend on what else the node had seen.
- Learning each camera's habit from its last frames has the same dependence, and a request does not name its camera.
- Marking doubtful frames `reinspect` in place of refusing them hides the camera's habit from the gate, so every part of such a line would be set aside after the promotion.

**Second look.** A model found, from reading, that `strict` refused a whole frame whose camera closes the last interval with a restart marker and then pads it. That place had a
rule of its own, of 8 bytes at most. It now has the rule of every other: a word, and then a filler. All rows have been read by then, so no filler there can stand for one.
`TestTheStrictDecoderTakesPaddingAfterALastRestartMarker` failed first. Junk and spare rows in that place are still doubtful.
