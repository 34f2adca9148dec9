# After a lost revocation, HQ spares nobody whom it cannot tell from a thief

This changes two rules of [what-revoked-access-made.md](what-revoked-access-made.md).

## The last admin

If HQ had lost the only admin's replacement of her token, and the old token replaced itself again, HQ kept the new one so as not to lock her out. A thief with the old token leaves the same entries, and so stayed admin.

HQ need not choose. It now revokes the new token, and the history names `hq admin-token`. She needs a replica's console once. Three tests had asserted the exception, and now assert its absence.
HQ still records whether a token was ousted, because a replica of release 5 would spare more tokens without that.

## A sign-on at a closed HQ

Such a session names the last run that HQ knew, and not the one that opens next. If HQ later found a lost ending of the person's sessions, it revoked the tokens that she had rightly made.

| Option | Verdict |
|---|---|
| Count the session as part of the next run | Two histories can each open a next run, and one may end her sessions. Her old session would then be spared in the other |
| End the session when HQ opens | A rollback that she gives to the closed HQ is decided only after the opening. Its refusal would lift the stop order |
| **Let it neither administer nor publish once HQ is open** | Built. Those roles make what HQ could have to void. She signs on again for them |

The rules cannot tell this session's entry from a thief's, so the test that had expected them to is now one on real processes, in which no such entry is made.

## What a tester found

`model publish --from` takes the operator's role, so such a session could still make a version, which a later restore would have dropped as a thief's. It is now refused too. Starting a rollout takes the publisher's role, and was refused although the manual did not say so.
