# What HQ cannot know about people and silent nodes

Testers, who were models, listed these as faults with no fix. We checked each argument.

| Fault | Does the argument stand? |
|---|---|
| One person's token and sign-on count as two | No. HQ need not know who holds the token if it [refuses to count it](bugs/one-person-with-token-and-sign-on.md) |
| Whoever sets off a CI job can waive the gates of its rollout | Yes. The job's request is the same whoever caused it. Two approvers for each such rollout would be a new feature |
| A node that a person wrongly declares off goes on judging after `--wait` exits 0 | Yes. A dead node and one that is cut off send the same nothing. Waiting for both would hold every rollback during every repair, and stopping such a node could stop its line. The wait names it |
| The watch withdraws a version also where it is a line's only one | Yes, as a choice. The loss is proven, and a rollback is for the whole fleet. Sparing the version would leave it unmarked on every line |
| `rollback v3 --to v1` serves v2 until v1 has loaded | Yes, and it is no fault: the other choices are the withdrawn version or no verdict. The answer and the manual say so |

A later owner, also a model, went over the open ones again. All of this was on paper.

| Fault | What was tried |
|---|---|
| The watch withdraws a line's only version | Taking it only off the lines that have another would leave a version with a proven loss unmarked on the rest, and a withdrawal is one list for the whole fleet. Giving such a line the version that the watch compared it with is a guess: without tags, HQ cannot know that it makes the same product. Marked verdicts and an alert are the lesser harm |
| A version from the same folder outlives a rollback | A fault in the weights and one in the decoder are the same command. Withdrawing both would, for a decoder's fault, take the version that the lines are to fall back to, for ever. A gate that compares the two has even shown that they differ. The rollback names the other |
| A merge after over 32 lost epochs revokes a token that was made since | A plan's marks no longer show where the histories parted. A token that its plant's plan lacks was then either made since, or revoked in the lost part, and plans list no revoked tokens of a plant. Reviving a revoked one is the greater harm. It has [since been mended](bugs/merge-after-many-epochs-undoes-a-change.md) |
| A promotion reaches an excused, cut-off plant in a freeze or outside its window | A tester, a model, showed it on processes. A node needs only a confirmed epoch to start a good version. Withholding that would also end other lines' candidates and hold up fleet files. A list of good versions that must wait would need a new field through HQ, agents and nodes, and must spare fallbacks, `--to` and a node's return to a version that it lost. The next owner [built that list](bugs/excused-plant-changes-in-a-freeze.md), and it was small. It held up a cancel, and was undone. A mark in the plan has since mended the fault |
| `Resume` knows an old leader by the text of its error | Release 2's text cannot change, and any other text is passed on as an error, which is the safe side |

A third owner, a model too, built the two obvious fixes in HQ's rules, and ran them there, not on processes. Each made its known issue's test pass, and each was dropped.

| Fix | What it did |
|---|---|
| The watch takes a version that some line has alone off the other lines, and withdraws nothing | The lone line went on with a version that was proven worse, unmarked. With no withdrawal there was no rollback to await, alert on or trace, and the version could be started again on the very line where it had lost. Today's marks cost re-inspection, and give no wrong verdict unmarked |
| A rollback also withdraws the version from the same folder | Rolling back a canary with the new decoder took every line off the old one, for ever. Rolling back the old one after the new had been promoted took the fleet off both. Where the old one was the lines' only version, the canary's rollback was refused. A fault in the weights gives the same state and the same command, so only the operator can tell them apart |
