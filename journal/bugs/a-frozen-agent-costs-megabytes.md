# A frozen agent had megabytes cross the link twice

A model's check of the promises saw 28.0 MB cross a link for a model of 24 MB. The link was capped at 12 Mbps, and the scenario freezes an agent for 4 s. Its record was not kept, and that size did not come again: the worst of my tries was 26.7 MB.
A log of each change of source showed two causes.

- **A cap hid its queue.** HQ answered each request at once, with a frame that says it waits. The agent sets its window by the first byte, saw no queue and asked for ever more. HQ admits waiting requests in no order, and the other agent
  gets chunks in order. So the frozen agent had up to 1.9 MB that the other then fetched again. That first frame now leaves with the chunk, or after a quarter of a second.
- **The thawed agent took its freeze for the other's silence.** It claimed the download back, and for a moment both fetched. Having once emptied the other as a source, it never asked it again. It now leaves the other the download for 2.5 s, in which it hears who is fetching.

Six plants on processes, on three busy cores, each with its first agent frozen for 4 s. With no fault, 24.5 MB cross.

| | Downloads | Median | Worst |
|---|---|---|---|
| Before | 48 | 25.2 MB | 26.2 MB |
| Only the cap's change | 24 | 25.1 MB | 26.0 MB |
| Only the thawed agent's | 24 | 25.3 MB | 26.7 MB |
| Both | 24 | 24.7 MB | 24.8 MB |

My first guess was that the frozen agent had been the follower, and had given its leader up as stalled. In 18 tries of that, nothing crossed twice beyond the above. The second change rules it out too.

The smaller window costs no time. Under that cap 24 MB took 16.5, 19.5 and 28.0 s on a short link and on round trips of 0.3 and 1.2 s, against 16.5, 19.5 and 28.6 s before (means of two runs).

`TestAShortWaitForACapHoldsBackTheAnswersFirstByte`, `TestAThawedAgentDoesNotTakeItsFreezeForTheOthersSilence`.
