# One person shipped an ungated version with a token and a sign-on

**Found by** a model that tested access, on real processes. She published with the admin token, and named the version in `rollback --to` with her sign-on.

**Cause.** `two_people` compared names, and asked only of the second whether it was a person's.

**Fix.** [Both authors must be known people](../who-is-a-person.md). If the first is not, two people give the same command. `TestAVersionOfNobodysTakesTwoPeopleToName` shows it, and so does the random `TestOnePersonWithEveryCredentialNeverMakesAnUngatedVersionServe`.

**Cost.** What such a token started or published takes two people from then on, as CI's does.
