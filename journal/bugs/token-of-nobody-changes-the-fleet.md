# A token that counts as nobody changed the fleet

**Found by** a model that tested access, on real processes. It ended a freeze, deleted a model and applied a fleet file.

**Cause.** The rule listed what such a token may not do.

**Fix.** It lists what it may: stop, roll back, manage access and recover HQ, which includes publishing. `TestATokenOfNobodysOnlyStopsAndRecovers`.

**Cost.** While the provider is down and no session is left, a fleet file takes a token from `hq admin-token`.
