# Commands sent lines to a version whose files HQ had lost

**Found by.** Testers of the core and of the operator's tools, models that had written none of the code, on real processes.

**How it showed.** `rollback --to`, `fleet apply --initial` and `hq rejoin` exited 0, and the lines then judged nothing, at once or after a restart.

**Cause.** Only `rollout start` checked for the files, and it let them pass if replicas were slow.

**Fix.** All four refuse unless some replica says that it holds them. The first two ask only if a line gets a version that it has not had, and a rejoin only for what the plant's agents do not report. Our first rejoin trusted the plant's plan, which still lists versions that its agents have deleted. The second trusted only the serving version, and refused a fallback that the plant had.

**Test.** `TestNoLineIsSentToLostFiles` and `TestNoPlantRejoinsToLostFiles`.

**Cost.** A refused `--to` leaves the bad version serving, so the refusal names the plain rollback. It takes 3 s.

**Open.** A node that restarts between a rejoin and the end of its download judges nothing until then, since HQ's plan does not list the version that it has. `TestALineJudgesAfterARestartBetweenARejoinAndItsDownload` shows that on real processes, and is expected to fail. No verdict is wrong, and status names the download.

Two fixes were weighed, and neither was built. Listing the lost version as a last resort would make later rollbacks count it as a fallback. Holding HQ's plan back at the agents until they have the files would hold back its holds too, for as long as the download fails.

A third was read through, and not built either. A running node keeps the older plan in force until it can obey the new one, but saves only the newest. It could save both, and boot under the older. That changes its stored format, and which epoch a booting node may stamp.
