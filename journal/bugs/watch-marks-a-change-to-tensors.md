# The watch marked every part of a station that turned to tensors

**Found by.** A tester of frames and the lines' watch, a model that had written none of the code.

**How it showed.** On processes, a line learnt from JPEGs, and its station then sent the same plates as normalised floats. All 1,466 were marked, and the alarm said that frames had faded.

**Cause.** One history held levels of 0 to 255 and of about 1.

**Fix.** What a station prepares has a history of its own. The least used history now goes first: the newest had, so a seventeenth was never learnt.

**Tried and dropped.** Undoing `mean` and `std`, on paper. Not every model has them, and a station's crop can still take three quarters of the contrast.

**Tests.** `TestAStationThatTurnsToTensorsIsNotMarkedAndIsStillWatched`, `TestANewInputIsWatchedHoweverManyTheLineHasHad`. Both were seen to fail before the fix.
