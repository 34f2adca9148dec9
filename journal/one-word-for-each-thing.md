# One word for each thing

"Hold" had eight meanings, the code's "peer" was not the manual's, and the output said incumbent and tripwire where the manual said baseline and disagreement alarm.
A model that used the product as a newcomer stumbled on them.

A throwaway program listed the 1,462 declarations with one of the words, and their uses, from the type checker. A table gave the new names.
A build cannot show that a new name has captured another's uses, so the program also listed which declaration each identifier refers to. That list was the same before and after.

- **Four fields keep "incumbent".** An agent's totals and watch are stored with gob, which goes by the names of fields and skips those that it does not know. Renaming `health.Counts.OnlyIncumbent` would have read every stored loss as zero, without an error. A walk over the stored types found them. Their JSON tags had made them look safe.
- **Templates and the simulation's mutants name fields as text,** and were changed apart.
- **HQ's replicas and the ends of a TLS connection are still peers,** as in Raft and TLS.
- **"Hold" remains as a plain verb** in comments, and in the names of some local variables and tests.
