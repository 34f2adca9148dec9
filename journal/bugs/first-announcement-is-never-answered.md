# The first of two announcements never got its last answer

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** Two stations of a line announced their models 1.5 s apart. The first stayed at `loading`.

**Cause.** An agent followed one announcement for each line, and dropped the earlier without a word.

**Fix.** It follows each, as it would two runs of `plant prepare`.

**Test.** `TestOnlyALiveCommandPreparesALineAndEachGetsAnAnswer`, which had asserted the silence.

**Cost.** A later announcement no longer ends an earlier one.
