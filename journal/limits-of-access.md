# Limits of HQ that no fix can end

Each was an open bug with an expected-to-fail test. I looked for a way around each argument, and found none. The tests now assert the stated behaviour.

## A machine that is cut off takes a revoked token

The runs with and without the revocation look the same to it, so it must answer both alike.

| Way around | Why not |
|---|---|
| Refuse every token while cut off | That ends the rollback without a majority and the plant's own rollback, which exist for just that case |
| Let tokens lapse some time after the last contact | A plant may be cut off for days, and its lab must still send labels. It only bounds the window |
| Ask the machines within reach | Done already. `TestACutOffReplicaTakesARevokedTokenUntilAnotherIsWithinReach` shows it |

At a replica such a token reads what that had, and can suspend a version until the leader hears of it. In a plant it keeps its role.

## One death and one restart stop three replicas

A and B have saved a change, A dies, and B restarts. B cannot tell its own disk from an old image of it, and C never had the change. To go on loses the change if the disk is old.
An exhaustive count of the replicas' fates found that loss in 12 of 256 cases.

| Way around | Why not |
|---|---|
| A counter outside the disk, such as a TPM's | A virtual machine's image holds that too |
| Ask the plants' copies of the log | A change is acknowledged before any plant has it. To wait for a plant would make every change depend on a link |
| Replace the dead member | A change of members needs the majority that is missing |

Five replicas outlive it, and `hq force-start` lets a person take the risk. A rollback takes effect meanwhile.

## A signed-out session rolls back through a replica that missed the sign-out

"Roll back, then sign out" and "sign out, then roll back with a copy" leave the same records: an order at one replica, a sign-out at the others, and clocks that cannot be compared.
An earlier version lifted such orders, and so put a bad version back for a person who had rolled it back and gone home. A wrong rollback costs less than that.
`token revoke` does lift them, since an admin means just that.

A signed-out session used to write a refusal to the history at its first try on each version, in case some replica had issued an order. Now only the answer to the request is kept,
and an order that turns up is lifted by that answer.

## An epoch that nobody remembers

If every disk of HQ goes back and no plant had the lost epoch, the same disks and inputs give the same count. Only a clock or chance could make it differ, and to leap at every start
would make the numbers useless to people. So the number can repeat, and its mark, a hash of the change, tells the two apart. `--expect-epoch` takes both.
Release 5 [leaps after all](bugs/one-epoch-for-two-changes.md).

## Two tokens in one hand

The requests of two people and of one person with two vouched tokens are the same bytes. The half of that issue which could be fixed was the CI job: HQ cannot tell who set it off, so
whoever waives its gate may be that person. Two people now give the same command. The first request is a note in the history, which needs no new state and no new command.
I weighed letting the first exit 0, and refused it instead, since a script would take 0 for a waived gate.

## An alarm that reached no copy

HQ tells a webhook of an alarm, loses every disk before a plant has copied that entry, and the alarm ends meanwhile. All surviving disks are those of a run without the alarm, so no end is sent.
To wait for a copy before sending would silence `plant.silent` just when all links are down. To send an end for every possible alarm after each opening would be thousands of messages.
