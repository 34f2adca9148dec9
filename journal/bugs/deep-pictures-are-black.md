# The pages showed a 12-bit camera's TIFF as a black picture

**Found by** a tester, a model. Levels of 1,500 and 4,000 showed as 5 and 15 of 255.

**Cause.** Only raw frames were spread from black to white. A 16-bit PNG had the same fault.

**Fix.** Pictures of 16 bits are drawn as raw frames are.

**Test.** `TestPicturesOfOverEightBitsAreSpreadFromBlackToWhite`. **Cost.** Such PNGs are now converted, two at a time.
