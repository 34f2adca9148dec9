# What is still open on references

Each known issue, and how far we got. The reasoning is a model's.

| Issue | State |
|---|---|
| On a line of one slow node, the first part after a stop can be late | [No rule for when to score can prevent it](bugs/parts-late-for-references.md). A second copy of the model could: see below |
| On a line of one node, a reference can crash the serving model | No choice of images can prevent it, and a second copy could: see below |
| A missed version serves unscored once the line's last one is rolled back | [Tried, and undone](bugs/missed-version-serves-unscored-after-a-rollback.md): lines with a sound version marked every verdict |
| A correction after the retention leaves its reference | [Fixed at the second try](bugs/late-correction-leaves-reference.md) |
| Live parts that release 2 saved count as master images | [No fix is possible](bugs/saved-references-withdraw-a-better-model.md): the files do not say what they are |
| An agent of release 2 takes restored parts for master images | [Not attempted](bugs/saved-references-withdraw-a-better-model.md) |
| Collected references can withdraw an equal model, or hold it in doubt | [Fixed in part](bugs/earlier-catches-withdraw-a-better-model.md). No fix is possible for the rest |
| A likely gross loss on the incumbent's own catches is no doubt | [Not attempted](bugs/a-likely-gross-loss-is-no-doubt.md) |
| Other classes' labels end the doubt about one class | [Fixed for a loss of over half](bugs/other-classes-clear-a-blind-model.md). Nothing was tried for the rest |
| A replayed master image is collected beside itself | [Fixed](bugs/collected-picture-is-imported-twice.md) |
| An agent with a wrong list clears a held version at its start | [Fixed from the other's first call on](bugs/agent-with-a-wrong-list-clears-a-version.md). Nothing was tried for the time before |
| A rollback that no disk took | [No fix is possible](bugs/rollback-confirmed-on-no-disk.md): the plant then sees just what it sees after an ordinary power cut |

## A line of one node

The comparison needs the incumbent's answer on each imported image, and only the incumbent can give it. Whether an image crashes a model is known only once that model has had it: the candidate's survival, which the line already waits for,
says nothing certain of other weights. So while the node has one copy of the incumbent, either it never scores, and the line takes every version untested or none at all, or some image can take that copy away for the time of a load.

These were weighed, and none was built or run.

| Way out | Why not |
|---|---|
| A third model in memory, only for references | `slots` is what the machine has room for. Running out of memory would stop the line in every rollout, and not only on a rare image |
| The second copy in the second slot, before the candidate | This would mend both issues, if the machine can run two models at once. But the swap's rules, the reports and the simulation all know a slot by its version, so it is a new kind of load, and a feature |
| Scoring while the previous version is loaded, to stand in | A line may have none, the images would not have met the candidate first, and the parts would get an older model's verdicts |
| Scoring only while the line stands still | A busy line would never take a version, and a stopped one can start during the load |

A second node on the line ends both issues.
