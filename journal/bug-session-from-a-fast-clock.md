# A session that began on a fast clock lasted for as long as the clock was ahead

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** A cookie from a clock 30 days ahead worked 700 hours later, at HQ and at an agent.

**Cause.** Only the expiry was tested.

**Fix.** `pki.SessionInDate`, which cookies and sign-ons now share, also refuses a session with over 13 hours left.

**Test.** `TestASessionFromAClockThatWasAheadIsRefused`.

**Cost.** A replica whose clock is over an hour behind refuses a new session for a while. Such a session still works in the 13 hours before its wrong date, unless it is ended.
