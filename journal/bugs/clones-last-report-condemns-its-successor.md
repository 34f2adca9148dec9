# A clone's last report condemned the machine that replaced it

**Found by.** A model that ran `kestrel lab chaos --seed 3` on busy cores.

**How it showed.** A cloned node was revoked, and a new one enrolled 0.7 s later. HQ then recorded a clone for the new key too, and never counted that node in a rollback again.

**Cause.** HQ took a fresh report to be about whichever key held the name. The old key's last report was still fresh.

**Fix.** The agent names the key with which the clone called, and HQ ignores a finding about a revoked one.

**Test.** `clone-replaced.txtar` in `internal/hq/tracker`. The race itself was seen once.

**Cost.** One optional field in the report of a cloned node. Behind an agent of release 4, the race remains.
