# Finding flaky tests before CI does

## The problem

A commit passed CI on our machine, and failed it on the next run, in `TestAnAgentThatMissedASecondSpareDoesNotEndIt`.
That test had passed in every run that we had made. With 368 tests on real processes, one fault in a thousand runs of each
would fail a third of all CI runs, and running the suite again, at 17 minutes a time, finds such faults too slowly.

## That test's cause

One agent reports two spares to HQ, one after the other, and saves a file in between. The test waited for the first line
in HQ's history, and then killed the agent. Nearly always the second report was out by then. With a slow sync it was not,
so HQ rightly listed two keys, and the test failed on a state that it had not meant to set up.

A sleep of one second after each report made the old test fail with the same message. The new one waits until HQ lists
the second spare alone, and passes with that sleep. It also checks at the end that no other key has come back.
