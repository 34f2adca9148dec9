# Drills and backups that harm nothing

## A spare with a replica's identity

A restore needs a majority, and a spare machine with `hq/1`'s folder and file had one: itself, and the real `hq/2` and `hq/3`. A drill
replaced production's state. The replicas assumed one process at each address, and never checked that a caller was the one at its address.

A replica could call its own address before a restore. That fails behind address translation, and proves nothing while the real one is down.
So the others call back, and compare the process's nonce (`internal/hq/replica/twin.go`). A caller that they cannot reach may still boot, as
a replica on a new host must while the files are being changed. It may not restore or force a start.

## False webhooks

A spare that listed only itself sent production's receivers the drill's rollback, and then that every plant was silent. A flag for
drills does not help whoever forgets it. What tells a copy from the real HQ is that no plant calls it, so a restored HQ holds its events until one does.
The cost is that a real HQ, restored while every link is down, raises no webhook for that. Prometheus still does.

The manual's drill uses a new cluster's keys, so `--drill` accepts any cluster's backup. That leaves the safe copy of the identity folders
untried, which is why `hq verify` has `--identity`.

## The nightly backup of nothing

Refusing to back up an empty HQ is not enough: the install steps may have run again by night. Comparing epochs or sizes is not enough
either, since an HQ that has merged a plan leaps to a far higher epoch. The command names the last change in the file that it would overwrite, and
HQ refuses unless its own history has that change. HQ checks, not the command, so that the metric counts no backup that was thrown away.

## Publishing with a frozen replica

Replicas copied an upload from each other in a fixed order, and a frozen one cost its whole timeout. They now ask all at once. If the one
that took the upload froze before any copy was made, the command failed with "upload them first"; it now does so itself.

Five replicas on one busy machine, a 20 MB model, each follower frozen in turn for two publishes: five of the eight took 5.3 s before, and
the rest 0.5 s. Now all eight take 0.4 to 0.5 s, as with none frozen.
