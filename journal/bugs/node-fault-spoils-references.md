# A passing fault of a node made references unreadable for good

**Found by.** A model that read the manual for what it admits, and one that then ran the case on real processes.

**How it showed.** A runner refused its work for 10 s. All 200 master images stayed unreadable through a restart and into the next rollout, and a blind version served.

**Cause.** Any error was stored as the model's answer, and answers outlast a rollout. A set that is all unreadable gave `too_few`.

**Fix.** A failure now records the plan's epoch and the node's boot. It stands only in that rollout and while that boot has the version loaded, and is otherwise tried again. Over a tenth unreadable is a doubt. Imported images that both agents have lost count as unreadable too.

**Test.** `TestAFailureIsTriedAgainAfterARestartAndInEachRollout`, `TestLostMasterImagesLeaveADoubt`, `TestReferenceOutcomes`.

**Cost.** An image that no model can read is tried once more in each rollout. A runner that restarts within a running node brings no new try.

**What was tried or weighed, and dropped.** The plan was to forget failures unless the input was bad. But sheets merge by the greater answer, so the other agent would bring them back, and a line that has moved on could not score the incumbent again. A retry needs no forgetting, since a verdict outranks a failure. My first version deadlocked, and the new test caught it: the incumbent waited for the candidate to survive the image, and the candidate skips what the incumbent fails on.

**Tried later, on processes, once.** With 100 JPEG masters and no `kestrel-jpeg` on the nodes, all were unreadable, the outcome was a doubt, and a blind version gave no verdict.
