# An import turned a confirmed defect into a good reference

**Found by.** A model that tested the clients, on real processes.

**How it showed.** A folder that was added with `--good` had the picture of a collected defect, which a second look had confirmed. The command exited 0, and the reference was good.

**Cause.** An import looked for the other truth only among imported references.

**Fix.** It looks among all that are not disputed. A disputed part has no truth to oppose, so an import still settles it.

**Test.** `TestAnImportOverturnsNoCollectedPartUnlessItIsDisputed`, which failed first. The tester's script passes.

**Cost.** To overrule a collected part's label by an import, remove the reference first, as the refusal says.
