# A challenge passed on an old verdict

**Found by.** A model that had written none of the code, on real processes. Known parts keep their ids from shift to shift, and no test had run one twice.

| After a challenge that passed | The next one | Now |
|---|---|---|
| The bad part was missed, but its id was misread, or its node died with the record | Passed, as a repeat of the first | A pass repeats only under its call's key. Others are told to run the part again |
| The first node's clock was two hours fast, and a mate missed the part | Passed, also once the clock was right. A slow node's verdict was refused as old | Verdicts are ordered on the agent's clock |
| The part was missed within 30 s | Passed, as if another camera had rejected it | A run's views end at the verdict that a challenge has had |
| The first agent's clock was fast, and the other recorded a failure while they were apart | Its alarm ended when they met | An entry names the failures that it ends |

**Tests.** `TestAChallengeReadsOnlyAPartsLastRun`, `TestAPassIsRepeatedOnlyUnderItsKey` and `TestAFailedChallengeIsEndedByNothingThatWasRecordedWithoutKnowingOfIt`.

**Left.** Two runs within 30 s and before any challenge look just like two cameras, and count as one. The log lists entries that were recorded apart by their agents' clocks.
