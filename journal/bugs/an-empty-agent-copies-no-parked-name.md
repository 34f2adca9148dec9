# An empty agent in a cut-off plant copied no parked name

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A model that the other agent had was not copied in 90 s, behind a candidate that the cut had interrupted.

**Cause.** The detour was only from a good version, and only to models on nodes.

**Fix.** From a download that neither agent has, it also goes to any model of the other agent.

**Test.** `TestACutOffAgentCopiesWhatTheOtherHasWhileItsDownloadWaits`.

**Cost.** When the link returns, the download waits for the copy under way.
