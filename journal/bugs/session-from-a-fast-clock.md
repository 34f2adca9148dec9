# A session that began on a fast clock lasted for as long as the clock was ahead

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** A cookie from a clock 30 days ahead worked 700 hours later, at HQ and at an agent.

**Cause.** Only the expiry was tested.

**Fix.** `pki.SessionInDate`, which cookies and sign-ons now share, also refuses a session with more than its life left, and some skew.

**Test.** `TestASessionFromAClockThatWasAheadIsRefused`.

**Cost.** Such a session still works shortly before its wrong date, unless it is ended: a cookie for 13 hours, and a sign-on for 60.

**Second look.** The first fix allowed an hour of skew everywhere. A model that tested this fix on real processes showed that a leader two hours behind then refused every new sign-on, also for rollbacks, while the manual allows two days. A sign-on travels between replicas, and now gets those two days. A cookie stays with its machine, and keeps the hour.
