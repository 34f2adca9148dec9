# A promotion drops a good version that a heard line has yet to try (open)

**Found by** a tester, a model, on processes.

**How it showed.** A plant on v3 missed v4, which was weaker on purpose, and v5 and v6. It returned just before the promotion of v7, which took v4 out of its plan.
Its references compared the later versions with v3, and passed them over. They then withdrew an equal v8 everywhere.

**Cause.** `pins` keeps what nodes serve and what lies behind that. Only [the trim between promotions](unheard-line-loses-the-version-that-it-runs.md) also keeps what lies ahead. The bug is older than the trim.

**Not attempted.** It was reported after the last change to the code was due. The tester suggests keeping the versions ahead at promotions too, less those that the line has passed over.
`TestAPromotionKeepsEveryVersionThatAHeardLineHasYetToTry` is expected to fail. It shows the dropped version, and not the withdrawal that follows.
