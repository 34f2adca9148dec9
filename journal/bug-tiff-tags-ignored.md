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
