# One account was two people once it edited its address

**Found by** a model that tested access, on real processes. With an unverified address she was named by her subject, approved her own rollout and turned `two_people` off.

**Cause.** Sessions and the history kept only the name.

**Fix.** Sessions, entries, tokens and approvals keep the subject, and either a name or a subject in common makes one person. `token revoke` also ends the sessions under the account's other names in the history. `TestOneAccountIsOnePersonUnderAnyName`.

**Cost.** A new field, `login`. A session of release 4, or a token that one made, lacks it and cannot be one of two people.
