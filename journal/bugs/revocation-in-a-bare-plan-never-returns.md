# A revocation that came in a plan without its list never returned to HQ

**Found by.** The simulation of revocations, at seed 985, which a model wrote. The simulation was then changed to send a list with each plan. A checker, also a model, called that weaker, since a machine of release 4 passes plans on without lists.

**How it showed.** A machine had a revocation from such a plan. The plant's data folders and HQ then went back to before it. The machine still refused the token, and HQ trusted it for good.

**Cause.** The identity folder kept the token's hash, and nothing that HQ had signed. So the machine could prove it to nobody.

**Fix.** A plan that says more than the machine's lists is kept, passed on and shown like one, until a list covers it. Of two lists that say the same, every machine keeps the same one.

**Test.** `TestRevocationsThroughDisasters` plays every schedule with and without lists, and always that seed, which failed first.

**Cost.** During an upgrade, an identity folder can hold a plan.
