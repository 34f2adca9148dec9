# A restore revoked rightful tokens, whose maker HQ had revoked only later

**Found by.** A model that tested [the rule for what revoked access has made](../what-revoked-access-made.md), on real processes. It was a regression from [opening with the plants' lists](hq-forgets-what-a-plant-knows-as-revoked.md).

**How it showed.** HQ found a lost history in a diverged plant. The admin replaced her token, and then restored that history. The tokens and the webhook that she had made there were ended.

**Cause.** The plant showed the closed HQ the list that it had just got from it. The replaced history proved that the revocation came last, but the list was judged again by itself, and proves less.

**Fix.** A list voids nothing on a revocation whose history the same change has buried. Later lists already found the note of it.

**Test.** `TestARevocationSparesWhatALostHistoryHadMadeBeforeIt` now shows the list too, and failed first.

**Cost.** None.
