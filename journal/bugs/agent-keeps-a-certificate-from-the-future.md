# Agents that were certified under a fast clock missed a rollback

**Found by** a model that tested the core, on real processes. Once HQ's clock was right, it refused them for up to 90 minutes.

**Cause.** An agent renewed such a certificate at once, got another like it, and slept until its next regular call.

**Fix.** It looks every 15 s whether its certificate is valid, and asks for another while it is not. `TestAnAgentThatWasCertifiedUnderAFastClockReturnsOnceThatIsRight` failed first.

**Cost.** An agent whose own clock is far off makes a call, a write and a line in its log every 15 s.
