# What HQ cannot know about people and silent nodes

Testers, who were models, listed these as faults with no fix. We checked each argument.

| Fault | Does the argument stand? |
|---|---|
| One person's token and sign-on count as two | No. HQ need not know who holds the token if it [refuses to count it](bug-one-person-with-token-and-sign-on.md) |
| Whoever sets off a CI job can waive the gates of its rollout | Yes. The job's request is the same whoever caused it. Two approvers for each such rollout would be a new feature |
| A node that a person wrongly declares off goes on judging after `--wait` exits 0 | Yes. A dead node and one that is cut off send the same nothing. Waiting for both would hold every rollback during every repair, and stopping such a node could stop its line. The wait names it |
| The watch withdraws a version also where it is a line's only one | Yes, as a choice. The loss is proven, and a rollback is for the whole fleet. Sparing the version would leave it unmarked on every line |
| `rollback v3 --to v1` serves v2 until v1 has loaded | Yes, and it is no fault: the other choices are the withdrawn version or no verdict. The answer and the manual say so |
