# `@latest` published an archived version

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** `models:/cracks@latest` gave the archived version 1, although 2 existed.

**Cause.** Only `/latest` was refused. MLflow answers that alias with one stage's newest version.

**Fix.** The alias is refused, in any case of letters.

**Test.** `TestAModelComesFromMLflowAndServes`, on MLflow 3.10.

**Cost.** A script that uses that alias must name a version or another alias. This was read from the fix, and not measured.
