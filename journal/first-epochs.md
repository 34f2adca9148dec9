# Which gaps concern a version

## Problem

A trace leaves out the gaps from before its version could have served. An agent worked that epoch out from the plans that it happened
to see. A test with HQ's own plans showed it wrong both ways. After a second rollout had made a version good, a new disk took that
rollout for the first, and hid the gaps of the real one. A version that was withdrawn before it reached the plant had no epoch at all, so
its trace named every old gap.

## Options

| Option | Verdict |
|---|---|
| Mark repeated rollouts in the plan, and let the agent infer | Built first. The mark is gone once the version is good or withdrawn |
| Name every gap, always | Safe, but after one power cut no trace would exit 0 |
| A map from version to first epoch in the plan | Repeats every withdrawn name, on a rollback's path |
| **A bare list of epochs, in the order of the names that the plan has** | Chosen: a number and a comma a version |

## Decisions within it

- **HQ notes the epoch when a line may first have the version,** since `--initial` and `rollback --to` need no rollout.
- **A restore moves it back to the backup** for each version that had not served by then. A rollout may have begun and ended since, and no plan would show it.
- **Unknown means early.** Stored plans and states without the epoch still open, and then every gap is named.

## A wrong guess

We removed the save that follows news of a version, thinking that it only kept the first epoch. A power-cut test failed: it also keeps
the epochs that bound the gaps so far, which no log has.

## Kept

We later tried to do without these epochs, and [kept them](vouching.md#first-epochs-stay).
