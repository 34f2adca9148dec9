# The replacement of a spare that HQ had forgotten never judged

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** A spare joined after the backup, HQ was restored, and the spare died. After `machine revoke`, a new machine enrolled and was listed as trusted, but both agents refused it for good.

**Cause.** Agents keep a name for a spare's key until that key is revoked. The restored HQ did not know the key, and only barred the name.

**Fix.** A bar that the spare has not passed frees the name too. The check is now the one that ends any machine.

**Test.** `TestASpareThatHQHasForgottenCanBeReplacedThroughHQ`, which failed first.

**Cost.** None.
