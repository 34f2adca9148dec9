# Around an upgrade, a held line passed defects unmarked

**Found by.** A model that tested the operator's tools on real processes, and had written none of them.

**How it showed.** A line had begun on v2, which its plant then held. Status said that its verdicts were marked, while its nodes of release 4 passed 87 defects without. A hold that release 4 had recorded spared the line even after the whole upgrade.

**Cause.** Release 4 neither writes nor reads [a hold's `From`](hold-spares-a-line-that-began-on-it.md).

**Fix.** HQ's leader extends the holds that lack it. Status names the nodes that ignore it, and asks for a person. A second record for those nodes was not taken: agents would ask to lift it, and a rejoin would keep it as a hold of its own.

**Test.** `TestAHoldOfRelease4ComesToCoverALineThatBeganOnItsVersion`.

**Cost.** Such a node marks nothing until it is upgraded, as under release 4.
