# A replica filled its own disk with models

**Found by.** A model that tested the core, on real processes.

**How it showed.** It returned with 99 MB free, began two downloads of 60 MB, and ended 43 times in 90 s.

**Cause.** Room was checked once for each transfer, so all that began together counted on the same room.

**Fix.** Each chunk's write checks the reserve.

**Test.** `TestAnUploadStopsAtTheReserveWhenSomethingElseTakesTheRoom`.

**Cost.** One `statfs` for each chunk of about 128 KiB.
