# A filter that was set to false removed every reference

**Found by.** A model that tested the clients and connectors, as a lead.

**How it showed.** `references remove --all --collected=false` removed as if no filter were given. An empty `--class` did the same.

**Cause.** A flag at its default narrows nothing, whether it was typed or not.

**Fix.** `remove` refuses such a flag.

**Test.** `TestARemovalWithAFilterThatChoosesNothingIsRefused`.

**What was tried or weighed, and dropped.** Reading it as "not collected", which would remove the master images on a guess.
