# One list of revocations for each plant

## The problem

Testers got revoked tokens and machines back into plants in six ways. Each time, a revocation was part of a plan, and the machine did not have that plan in force: it had diverged, had set the plan aside, had to stay on an older one, or had not saved it.

## Options

These were weighed on paper, and the last built.

| Option | Why, or why not |
|---|---|
| Pass on the unsigned lists in HQ's answer | One agent could then revoke the other |
| A signed list, only for a diverged plant | A second path, which would seldom run. A plan that is set aside would still keep its revocations from the nodes |
| **A signed list beside every plan and answer, whenever the agent lacks it** | One path. Machines name the lists that they hold, and show each other the rest |

A machine has one set, which plans and lists both add to, and which lies in its identity folder. It keeps a list only while no other says as much, so it usually holds one.

The CA's key signs, and not the plan key, since a diverged plant may have retired the one that HQ uses. Epochs of two histories cannot be compared, so the list names the join tokens that a revoked machine may know, and not the epoch of its revocation.
