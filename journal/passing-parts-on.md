# A node that has stepped aside passes its parts on

**The problem.** A shadow takes the slot of a node's fallback. If the serving version is then rolled back, the node steps aside and answered 503 for a whole load: 36 parts in a load of 4 s, for a station that knew only that node. A node with two slots should refuse none.

| Option | Why, or why not |
|---|---|
| Judge with the withdrawn version while it loads, and mark | That is [the bug which stepping aside mended](bugs/withdrawn-version-judges-beside-a-good-mate.md): 198 verdicts of a withdrawn version beside a sound line mate. `rollback --wait` would also wait for the load |
| Pass parts on with no turn, and judge them with marks if that fails | A dead line mate would cost no part. But the node has not left the version, so it could not confirm the rollback, perhaps through a long download |
| **Step aside as before, and pass parts on** | Chosen. No part is refused, and none gets the withdrawn version |

Only the last was built. The line mate judges, stamps and records the part as its own. One line mate is asked, so a frame that crashes models reaches no more nodes than before.

**Cost.** The frame crosses the LAN twice, which is slower than a refusal for a station that fails over. So the verdict names the node that was asked, as `via`, and the Go client avoids that one as if it had refused.
If the line mate dies during the load, the line still stops until the load ends. A line mate of release 5 takes no such part, and the answer is 503 as before.

## What a tester found

A model that had written none of this tried it over HTTP on real processes. Frames of 60 MB, a slow frame and a list of outputs came through, and parts of another line were refused.
Beside a frozen line mate each refusal takes 2 s, and that one may still judge the part later. A request that names a version, or an output that the node does not know, gets 503 and is not passed on.
