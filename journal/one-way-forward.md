# A line has one way forward

## The problem

A promotion made a version good on every line of its rollout, also on lines that were off, cut off, held, or unable to load it. From then on three machines each guessed what such a line ran:

- HQ guessed from its leader's memory, to prune the list to nine (pins), to flag plants that had missed the promotion, and to flag versions that references had turned away.
- Agents guessed from nodes' statements and a stored copy of them, to pick what to score against.
- Nodes remembered what they had lost, left, replaced and passed over, in five fields and about ten overlapping tests.

We knew from the known issues. Sixteen had this one cause, and each earlier fix had added a flag and bred the next. A line could serve an unscored version, swap in a freeze, or lose its last-known-good.

## The choice

Record the fact. HQ writes which releases a line has taken, and prunes no name. A line has one offer. Every move past a node's own release needs HQ's word for that line. [Package plan](../internal/plan/doc.go) has the rules.

The rules were first tried in a throwaway model of one line, which had no one-slot nodes, suspensions or holds. It broke these drafts:

| Draft | Counterexample |
|---|---|
| The plant keeps the record | It loses its disks, and an unscored version serves |
| A taken release needs no word | A cut at the promotion, and then a swap in a freeze |
| A stand-in's opinion counts against the candidate | v2 is weaker on purpose, and an equal v3 is withdrawn |
| The plan names only a target | A line that skipped a weaker release sticks, or withdraws a sound one |
| Only the target is a last resort | A node leaves a working version in a freeze |
| A node's own release rises only on HQ's word | It bounces backwards |
| It never falls | A swap in a freeze after a rollback |

## What building it changed

**One list on the wire, not two.** The first shape (85987aa1) gave each line a list of tracks beside release 3's fields, and so sent everything twice until a plant was upgraded. A rollback waits for each byte of a plan.
Instead the default track stays where release 3 reads it. A release that has only passed carries both of that release's flags, `passed_over` and `missed`, which together mean "last resort, and do not move to it".
Those newer than the head go in a field that release 3 does not know: with the flags alone, its nodes would refuse the offer and every later candidate. A replica of release 3 keeps the flags too, so promotions need not wait for all of HQ.

**The word is a list of versions.** A confirmation is for one epoch, so a version names one release of a line. HQ lists a version for the plant if no line is denied it, and otherwise by line. An open plant's answer stays a few names, and release 3 reads it as before.

**A version keeps one taken place.** When a line takes a version again, its earlier place goes. With two places, a hold of the newer would send nodes to the same files.

**One epoch for "invited".** The model kept a flag with the node's own release, and another for the offer. The node stores only the release that the word last named. After a cancelled trial it is uninvited until the next word, which can only keep a lagging mate waiting through a freeze.

**The head comes before the offer.** The model sends a lagging node straight to the offer. Here it takes the head first, if it may. Its counts then have the baseline, and a cancel finds that loaded.

**Nothing loads without the word,** unless it is a running candidate. Otherwise a freeze of weeks would cost each waiting node its loaded fallback.

**A withdrawn release passes its allowance on.** If v2 was weaker on purpose and is rolled back under v3, the baseline of v3 becomes v1. The model's tolerance skips withdrawn releases, so the watch would have withdrawn v3 for v2's loss. Release 3 avoided that with a chain of replaced versions on each node. Now the plan adds the allowance to v3's, and the chain is gone. At first we capped v3's marks like any others. An old regression case then passed 44 of 200 defects unmarked, since v3 shared v2's fault, so the cap is off there, as in release 3.

**A version that failed on many parts is not retried beside an offer.** Our first version retried it after its rest, as it does any head. An old test showed the harm: the shadow then took its fallback's slot, and a fifth of the parts had no verdict.

**A former product needs both rules.** Demoting its releases when the line takes a new one misses a line that is retagged later and then rolled back. The random test of HQ's rules found that in its 70th history. So the plan also lists every version that one for the present tags has followed.

## What the simulation found

`TestReleases` runs the real rules with one-slot nodes, suspensions and holds. It found what the model could not:

- A plant rolled back a line's only taken release, and HQ gave its word for the late offer before it heard so. The offer then served unscored. Now the node itself wants a baseline.
- That fix was too wide. A line on v1 that is sent back to v1 has no baseline either, and stayed offered for ever. The check that found it was added only because a mutant had survived.
- A node loads its fallback before it obeys a plan that withdraws its version. If that load failed, it loaded a last resort and obeyed. The new plan then cleared the strike, as of another rollout, so the node chose the failed version again and stopped judging (2 of 300 schedules). Strikes now go by the newest plan received.
- A tripwire on a late offer never settled, since HQ had no rollout to end.
- A node's step went through the whole list many times: 7.3 ms with 260 releases. It now narrows the list once to those at hand, and takes 0.27 ms.

A tester, who was a model, found on real processes what the simulation's check allowed: a node slept through a hold and its lift, came back invited, and led its line to the held release in a freeze. An invitation from before a lift is now void.

Four of the first 16 mutants survived 25 s of schedules. Three needed a line that is off at a promotion and returns in a freeze, or a hold that is lifted in one, which chance seldom brings together. Those are now actions of their own.

## The node's four jobs

`swap.Node` had 43 fields. What it stamps (`stamp`, with `disk`), how versions have fared (`versions`), what it chooses (`choice`) and its turn (`turn`) now each have a type that does not know the node. A table of six reasons replaces a request's five flags.
The design hoped to delete 300 lines by that, and it deleted none: the rules on first loads and on who yields, which its model had left out, are most of a turn. To check the change, we compared the counts of all events in 55 seeded schedules before and after. They were equal.

## The migration

Only a line's nodes know how far it got under release 3. HQ converts a line at its first report, once every replica is upgraded and no node of the line is still awaited. Releases up to the newest that a node runs are taken, unless they were passed over. A node on a candidate counts for the version that gives its second opinion.
If every disk of such a line is empty, its nodes start on the newest good version, as they did in release 3, and that becomes the head. The model's rule, to take only the oldest, would have changed their version.

A node takes its own release from the one that it had lost, or else served. Release 3 could call a version missed that a cut-off node served all along, so that flag alone does not unseat a node's own.

## What it costs

- A line tries nothing between its head and its target. To give it a skipped version, roll that out to it.
- A late offer that fails its references is held, and no longer withdrawn.
- A line that takes a release late costs the fleet an epoch.
- After a rollback, nodes watch their version against its baseline again, which release 3 did not. That is two models a part, as after any promotion.
- Plans grow. A trial put 50 lines at 13 kB after a year of weekly releases, and 62 kB after five. A table of names with a bitmap for each line made that 6 kB, and is not built.
