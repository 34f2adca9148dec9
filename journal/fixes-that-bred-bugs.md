# Fixes that bred bugs

The first pass over the 243 known bugs had a fix for nearly all within an hour. Each group of fixes then went to a model that had written
none of it, for half an hour on real processes. Those seven testers found 47 bugs, of which the fixes had caused about two thirds. The mending of
those went to two more testers, who found 12, again mostly caused or reopened by it. The project's own tests had passed at each stage.
The single bugs are in the `bug-*.md` files, under "Second look" and "Third look". These are the kinds that came back.

| Kind | Examples | What would have shown it |
|---|---|---|
| A stricter reader refuses what was right | JPEGs with spare bytes, twelve kinds of label file, a PyTorch model in eval mode, a runner of protocol 1 | Running release 2 and the new build over the same varied inputs, and comparing |
| Two situations look alike, and each fix picks the other | A hole of zeros or padding; a logout before or after an order; a mate that was killed by a load or lost power in it | Asking first whether any fact tells them apart. If none does, choose the lesser harm once, and write the other down |
| A total that can fall is read as evidence | A skip, a second look or a recount withdrew a better model, three times over | Testing every change that can make a plant's sums fall |
| An order of versions is guessed | By first trial, by last use, by first promotion: each had a counterexample | Sparing a line its checks only if all orders agree |
| One release's fix waits for the other's field | A waiver or a tripwire that old agents never answer; a page that sends a field which the old leader refuses | Playing each fix with the old release on the other side |
| A rule that is lifted had a second job | A booting replica's silence also kept revoked tokens out; a replica's exit also dropped unsaved entries | Listing what else was true only because of the rule |

A second pass, over what was left and what three new testers had found, went the same way. Its five testers of fixes, all models, found 40 bugs. Over half were corners that a fix had
left open, and nearly half were new. These kinds were added.

| Kind | Examples | What would have shown it |
|---|---|---|
| A new hold also holds a way back | Waiting for half of a plant's nodes held up `rollback --to`. Deferring a promotion in a freeze held up a cancel, and was undone. Waiting for a mate held up a fallback | For each new wait, a test of every kind of rollback during it |
| Two sides count different things | HQ left nodes in maintenance, and then revoked ones, out of a total that the agent counted them into | Sending names, or letting one side do all the counting |
| The leader's own facts enter a command | An epoch that it had heard changed the hash by which a retry is known | A test that repeats every command after a plant's report |
| A corner that the author saw, and thought too narrow | A session that began at an empty HQ could not be revoked there | Writing its test at once: the tester needed minutes |
| A test's detector is made gentler | The first repair of the hang detector excused three of five planted hangs | Planting faults before and after, as its second reader did |

In a third pass, three new testers found 21 bugs, and five testers of the fixes found 22, over half of them caused by a fix. All were models.

| Kind | Examples | What would have shown it |
|---|---|---|
| A new kind of failure meets an old count of failures | A doubtful JPEG counted against the version that refused it, so the node went back to one that passes it | Following each new error to every place that counts errors |
| A new hold hides a line from the gate | A line that a freeze kept from starting looked like one that is off, and got the version at the promotion | Asking, for each hold, what the gate concludes from the silence |
| A guard against a broken peer costs a rightful one | Holding a runner's repeated reply made a detector's every good part late, and was undone | Running the guard against the slowest peer that the last release's manual allows |
| A guess saves a field | Any admin's token was taken for the one that a restore had spared | Recording the fact, as the tester had suggested |
| A checker is blamed | Chaos's step back was first taken for a false alarm, and its check loosened. A tester then showed the same bug by hand | Aiming the fault, to see the breach often, before touching the check |

A fourth pass went after the known issues that had had no real attempt. Three new testers found 14 other bugs, and six testers of the fixes about 28, most of them caused by a fix. All were models.
Three fixes were undone because they did more harm than their bug: [the stand-in](bugs/stand-in-is-the-incumbent.md), twice, late second looks at HQ, and a spare's bar on its name.

| Kind | Examples | What would have shown it |
|---|---|---|
| Evidence that is withheld was also a guard | A stand-in's opinion misled the gate, but also marked a blind candidate's passes and set off its tripwire | Listing every reader of a value before taking it away |
| A short wait for each node is a long one for a fleet | A minute's hold after any crash never ended while some node crashed each minute | Playing the wait with the fault recurring |
| An allowance is spent more than once | Gains that lacked a second look excused new losses at every step | A run in which some of the awaited labels never come |
| An argument stood in for an attempt | A freeze was broken on purpose, lest a rollback wait. The feared wait did not exist | Building the two lines, and running the feared case |
| A fixed known issue loses its own input | Four expected failures became passing tests with other inputs. The old inputs still showed the bugs | Their second reader, who ran the old inputs |

In the last pass three new testers found 13 bugs. Four testers of the fixes, all models, found 12 more, seven of them caused by a fix. Three fixes were undone, and each had been made for a mild known issue:
[a node that was off](bugs/node-that-was-off-takes-a-missed-version.md), [a second restore](bugs/rollback-forgets-a-retired-node-after-a-restore.md) and [a new token in a merge](bugs/merge-after-many-epochs-undoes-a-change.md).

| Kind | Examples | What would have shown it |
|---|---|---|
| A fault on the safe side is mended towards the other | A needless wait became a false exit 0, a needless revocation a revived token, and an early good version a rollback that waited | Asking what the new rule does when its one fact is wrong, and whether that is worse than the bug |
| An absence is taken for proof | No gap in the epochs, and no entry in a list of revoked tokens | Trying snapshots as well as restores: they leave no trace until a plant calls |
| Two clocks are compared | A silent node's raw time against the agent's, and then one agent's against the other's | Running each case with every machine's clock wrong in turn, in both directions |

Tests that were changed with a fix needed their second reader. One change hid that labels stored by release 2 no longer found their parts.

The source grew, from 91,600 lines of Go outside tests to about 103,000, although the aim was to prefer fixes that delete code.
