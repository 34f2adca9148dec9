# A diverged plant kept a revoked token behind 100 later ones

**Found by** a model that tested HQ, on real processes.

**Cause.** HQ sent the latest 100, as in a plan. But a plan also leaves the token out, and this plant gets none.

**Fix.** The list has them all. `TestADivergedPlantIsToldOfEveryRevocation`.

**Cost.** The list for a diverged plant grows with each revoked token. This was read from the fix, and not measured.
