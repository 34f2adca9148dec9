# A rollback does not wait for a line that was added late in a rollout (open)

**Found by** a tester, a model, on processes.

**How it showed.** A rollout that left out one line of a plant had finished there, and its promotion waited for another plant's window. A new line was built in the first plant, and served the candidate.
It fell silent, and the agents and HQ restarted. `rollback --wait` exited 0 with "4 of 4 nodes confirmed", and did not name the line.

**Cause.** `retarget` lets the line join, and `WaveIn` gives it the candidate at once. But only the start of a wave and `finishIn` add to `Rollout.Reached`, from which a rollback takes the lines that it awaits.

**Not fixed.** It was reported five minutes before the last change to the code was due. To check the test, a throwaway patch had `retarget` call `reach` for the plants that have finished,
and the rollback then awaited the line. No other test, and no process, was run with that patch.
`TestARollbackAwaitsALineThatWasAddedAfterItsPlantsLastWave` is expected to fail.
