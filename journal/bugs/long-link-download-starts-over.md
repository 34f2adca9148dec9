# On a long link a download gave up its replica just as it got going

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** At a round trip of 3.8 s, the link carried almost nothing for 30 s in mid-download, and 40 MB were not done after 130 s.

**Cause.** The window needs about 15 round trips to open. The mean rate of that time was under the limit, so the download moved to the next replica, whose window began anew.

**Fix.** A round in which the window still opens counts as a wait, and a period with a wait has no rate. That rule was there for caps and relays.

**Test.** `TestADownloadKeepsAFarSourceWhileItsWindowOpens`.

**Cost.** A slow replica is left one period later. **Half open:** the same 40 MB now take 88 s (one run, on a busy machine), with no halt, and the tester's script allows 70. The rest is the time that the window takes to open, which `TestAWindowFillsALongLinkWithinTenRoundTrips` shows as a known issue.
