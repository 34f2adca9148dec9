# `retention: 1M` was one minute

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A new plant's entry said `1M` for a month. The file was taken without a word, and the plant deleted its records after a minute.

**Cause.** Units of time were put in lower case before they were looked up. The guard on shorter retention covers only plants that HQ knows.

**Fix.** The unit `M` is refused wherever a file states a time, and the message says how to write a month. `6m` cannot be told from six minutes, which
labs use, so `fleet apply` names each new plant that keeps records for under a day.

**Test.** `TestFaultsNameTheLine`, and one of the remark that is now part of the test below. Both failed first.

**Cost.** A file that writes minutes as `5M` is refused. The manual never showed that form.

**Second look.** `6m` on a new plant was accepted with a remark, and deleted records after six minutes. A remark is no fix. `fleet apply` now refuses a new
plant whose retention is a number and `m`, unless it has `--shorten-retention`. `6min` says what it means, and still passes. An existing plant was
already guarded, since its retention would shrink. `TestANewPlantsRetentionOfMinutesIsRefused` was expected to fail until then.
A lab gives the flag itself, since its records are made up.

**The same mistake in rates.** A later tester, a model, read that `10MBps` was taken for 10 Mbps. It is refused now. Reading it as bytes would have raised a plant's cap eightfold at the next `fleet apply`, without a word.
