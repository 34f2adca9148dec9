# Leads on the clients and connectors

Testers of release 4, all models, listed these without a script. Those that were bugs have their own entries in [the table](bugs-of-release-5.md). This is what became of the others, from reading unless it says otherwise.

| Lead | Result |
|---|---|
| A quoted cell with a separator and a line break refuses a label file | True, and nothing is misread. Two stray quotes on two rows give the same bytes, and the message names the cause |
| `model tune --on PLANT` leaves a line's own threshold | True and meant. The manual now says so |
| MLflow's 429 and 5xx are not retried, and two failed polls end a device sign-on | True. The command fails and says why, and can be repeated |
| `kestrel-pytorch` gives a lone tensor as `class_output` too | The node refuses class numbers that are not whole, so such parts get no verdict |
| A second softmax behind `Concat`, `TopK` or a function goes unseen | The bounds follow all three, which `TestAThresholdThatNoScoreReachesIsRefusedWhateverBoundsTheScore` and `TestRangesAreFollowedThroughFunctionsBranchesAndAttributes` show |
| A broker that refuses one line's verdicts holds up the others' | True, since the plant has one cursor. None is lost, and status names the refusal |
| An agent that is cut off from a node ends its alarm, and the other never repeats it | It [no longer ends it](bugs/restarted-agent-ends-a-standing-alarm.md) |
| An alarm's event comes behind later events of the history | True after an outage, since the history goes first. None is lost (`TestALinesAlarmThatEndsWhileTheReceiverIsDownIsStillTold`) |
| A label file's title or comment names another plant or line, or says that a column is the camera's | True. Titles and comments are prose, and the manual says that they are ignored |
| After a plant's restart, `doubtful_frames` returns only after some seconds | True. It is a share of the frames since the start, and each such frame is marked meanwhile |
| No `version.hold_lifted` follows a hold that a rollback ends | True and meant, since the version does not return. The manual now says so |
| The queue shows one of a part's views, and draws raw BGR frames as RGB | True. It shows the view that the versions rejected, and a frame does not state its order of colors |
