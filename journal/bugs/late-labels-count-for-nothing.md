# Labels that came after three days counted for nothing

**Found by.** A reader of the manual and the journal, and a tester who then ran what it listed. Both were models that had written none of the code.

**How it showed.** After six days, 208 labels with 83 lost defects were saved, and the version stayed.

**Cause.** A watch kept three days of windows, and a plant keeps records for seven.

**Fix.** It keeps seven days. A plant with a longer retention still takes later labels that count for nothing.

**Test.** `TestLabelsCountAfterSixDays`. It was written with the fix, and seen to fail with the fix taken out. `TestLabelsCountAfterEightDays` is expected to
fail.

**Cost.** A full watch takes 2.3 times the memory, and as much more of each checkpoint.

**A longer retention.** A watch now keeps its windows for the plant's retention, up to 30 days, and the test of eight days is an ordinary one. With 25 busy lines, seven days took 46 MB and 0.1 s of each checkpoint,
and 30 days 199 MB and 0.46 s (one run on a busy machine). The first try kept that for each of a line's nine former versions, so the time since a watch's last part now counts against it.
At that rate 180 days would take 1.2 GB, so the limit stays: `TestLabelsCountAfterFiveWeeks` is expected to fail. Counting older labels would need the windows on disk.

**A rebuild kept only seven days.** It counts all records and then all labels before it asks the plan for the retention, so the older labels found no window. A new watch now keeps the most until it is told.
The records that it replays are within the retention anyway. `TestARebuildCountsTheLabelsOfALongRetention` failed first; this was a lead from reading, and was not shown on processes.

Another model then tried, with 1,250 steps of the lab's clocks over 17 days and a retention of 30. Labels on the oldest parts counted before and after both indexes were rebuilt, but did so without the fix too, one run each.
From reading, a replay dates all of a boot's records by its start and uptime, which no step of a clock stretches. So the fix does no harm there, and only its unit test shows that it helps.
