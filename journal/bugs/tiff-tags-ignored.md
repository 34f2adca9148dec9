# Some TIFFs gave wrong pixels and a verdict

**Found by.** Two testers, of frames and of the clients, both models that had written none of the code.

**How it showed.** The model saw the other half of an upside-down plate, or levels with their bits reversed, and passed a pit. The same went for
colors in planes, a predictor without compression, and several samples with one depth.

**Cause.** Go's TIFF reader skips or misreads those tags.

**Fix.** Such a frame gets 400, which names the tag. Reading them rightly would change a published version's pixels.

**Test.** `TestTIFFsThatWouldGiveWrongPixelsAreRefused`, which failed first for all five.

**Cost.** A camera that sets the orientation must be told not to, before the upgrade.

**Second look.** A tester, a model, found that Pillow's `group3` and `group4` files reach the model as their negative: Go's reader takes a fax's white runs for white, whatever
the tag Photometric says. They are refused now, as is a predictor for floats. Decoding them rightly would change a published version's pixels. The test's two new rows failed first.

**Third look.** A tester, a model, found that a 16-bit file whose white is zero reaches the model as the negative of what Pillow gives, and that a defective part passed.
Release 2 does the same. I read four files with Pillow and OpenCV 4.6, with a stored level of 78, or 20,000 at 16 bits:

| Bits, Photometric | Pillow | `IMREAD_UNCHANGED` | Plain `imread` | A node, before |
|---|---|---|---|---|
| 8, white is zero | inverted | inverted | inverted | inverted |
| 8, missing | inverted | fails | fails | inverted |
| 16, white is zero | stored | stored | inverted | inverted |
| 16, missing | stored | fails | fails | inverted |

Neither library gives the node's pixels for the last file, so it is refused now. That row of the test failed first. A camera that writes such files must add the tag before the upgrade.

The third file stays open. Two published versions can have the same `model.json` and get the same frames, one trained through a plain `imread` and one through Pillow. The first is
right today: a refusal would stop its line, and the stored levels would make it pass defects. The filter does not tell them apart, since training code often reads with OpenCV and
resizes with Pillow, nor does `"bits": 16`, which is the default. So published versions have no fix. New ones could have one, which I did not try: a new decoder's name or field that refuses the file or
says which reading is meant. Nodes of release 2 would refuse to load every version that had it, so rollouts would also need to know which nodes can.
`TestPublishedVersionsKeepThePixelsOfATIFFWhoseWhiteIsZero` guards the first version, and `TestAModelThatWasTrainedOnStoredLevelsGetsNoNegativeOfADeepTIFF` is expected to fail.

**Later** new versions got [such a decoder](broken-jpegs-are-judged.md), which refuses the third file (`TestTheStrictDecoderRefusesADeepTIFFWhoseWhiteIsZero`).
