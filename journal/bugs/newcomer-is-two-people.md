# With `two_people`, a new admin became two people by making a token

**Found by.** A tester who checked a record of clients' requests against the promises, a model that had written none of the code.

**How it showed.** Carol made a second token before a colleague had vouched for her first. The second then counted as the admin who had made hers, and
she approved her own rollout with it.

**Cause.** A token stored the person whom its maker counted as at that moment.

**Fix.** It stores the maker's own name, and `Person` follows that chain.

**Test.** `TestANewcomersSecondTokenCountsAsHerOnceSheIsVouchedFor`, which failed first.

**Cost.** Tokens from before the upgrade keep the person that they stored.
