# Telling that HQ is behind its plants

The code is `marks.go`, `merge*.go` and `recovery.go` in `internal/hq/rollout`, `internal/hq/tracker/merge.go` and `internal/site/relay/history.go`.

## The problem

HQ asked its plants what they knew only after `hq restore`. Put back from snapshots, or started on empty disks, it knew of no restore.
It called plants at higher epochs current, and they ignored its rollbacks. After a handful of new tokens its epoch passed theirs, and
they took its plan: a line that was added since stopped, and the others went back a version.

The restore's own mode was faulty too. It lasted until every plant had called, so with one plant unbuilt it never ended. All that time
no model could be deleted, and `rollback` took any name, since a plant might know it.

## How a plan shows its history

Only the last option was built. The others fell to a case on paper.

| Option | Why not, or why |
|---|---|
| Merge when a plant's epoch is higher | Misses a plant that is cut off until HQ has overtaken it |
| A random id for each leader's spell, as PostgreSQL has timelines | A snapshot with memory resumes the same spell. It also needs new state, and randomness in the rules |
| One mark, for the plan's own epoch | Tells that the histories differ, but not since when. A token that HQ has and the plan lacks may then be new, or revoked |
| Marks 1, 2, 4, 8 epochs back | Reaches far, but places the parting only within a factor of two, also in the common case |
| **The marks of the last 32 epochs** | Exact for about a month of weekly releases, and 172 characters in a plan |

A mark is 32 bits of a hash of the history's entry that began the epoch, whose time has nanoseconds. So marks need no new state, and
the first release's history has them already. Its plans carry none, and count as known if HQ's history has their epoch.

Past 32 epochs HQ takes the latest parting that is possible. We first wanted the earliest, as the cautious one. It is the reverse: an early
parting makes old tokens look new, so that their revocation is lost. A late one only ends a new token or rollout too many.

## No mode

Each poll names the plan that the agent holds, and a replica answers only if it knows that plan. That needs no state and no leader, so a
rollback is as quick as before. Two holes remained, both at the agent:

- An agent with an old disk names a plan that HQ does know, and would carry HQ's overtaking plan into the plant. So after a boot it polls
  only once it has heard another machine and is not behind it, or after 3 s.
- A poll that is held may outlive the plan that it named. The answer then counts only if its marks include the agent's present one.

## What a merge decides

We expected to need the parting for good versions, and did not. If the version that a line runs is among HQ's for that line, the plant
has not changed it and HQ's word stands. Otherwise the plant's list replaces HQ's. Joining both lists by their epochs, as the restore did,
is wrong once epochs have been used twice: a version that the line never ran could become its fallback.

- **A rollout that only plants know** used to be adopted, as one paused wave. HQ lacks its file, so resuming it promoted the version on
  whichever lines happened to have it. It is now cancelled.
- **One name for two sets of files** used to withdraw the name. That cannot be undone, and could leave a line with nothing, on the evidence
  of an install script run twice. The plant now keeps its plan until a person rolls the name back. Rollbacks pass meanwhile.
- **A restore over a working HQ** replayed each later rollback, without its `--to`. It now merges the replaced state's plans, as it would
  the plants'. It does that only if the replaced state continues the backup's history. One that was founded again has every line on its
  first version, and would send cut-off plants back there.

## How we know

A quarter of the simulation's schedules end with HQ on a random earlier state, or none. Four mutants each breach within the first 110 seeds: no marks, no
withdrawals in a merge, HQ's good versions in place of the plant's, and no wait after an agent's boot. The check of a held poll's answer has no mutant in the simulation. `TestTheAnswerToAHeldPollMustFollowFromThePlanThatTheAgentHoldsByThen` holds it, and fails if every answer is taken.

## What is given up

An HQ that is behind may delete a model that only a cut-off plant still falls back to. The plant has its own copy. It also refuses to roll
back a version that it has never heard of, which is the price of refusing a typing slip. And it can no longer tell a plant that is not
built from one that it has forgotten, so it calls both unknown.
