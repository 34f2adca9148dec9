# With `two_people`, the starter alone could switch off the references that would stop her version

**Found by.** A tester of access and one of the core, each a model that had written none of the code.

**How it showed.** The starter of a rollout applied `references: none`. A version that its references would have withdrawn then served.

**Cause.** The guard listed the fields that make a gate easier, and references came later than the list.

**Fix.** It takes out of the new file what is known to be harmless, and any difference that is left needs a second person. So a field that is added
later is guarded by default. An approval also ends with the token that gave it, which a tester had noticed in the code.

**Test.** `TestTheStarterAloneMayOnlyApplyWhatIsHarmless` and `TestAnApprovalOfAFleetFileEndsWithItsToken`, which failed first.

**Cost.** While her rollout runs, the starter needs a colleague for more files, such as one that puts any node in maintenance. Anyone else can apply
them alone.
