# The move to a new cluster hung at each line's last node, and lost the references

**Found by.** A tester of the operator's tools, a model, who followed the manual word for word under traffic.

**How it showed.** The last old node still judged 300 s after its signal. After the move, the line had none of its 30 imported references.

**Cause.** A line's last node now stays while parts come, and it cannot hear a mate of another cluster. The steps were older than that rule, and their test killed the nodes.
They also said to save traces, and nothing of references.

**Fix.** The manual says to give that node a second signal, and to save the references and add them again. The node's rule stays: to take a stranger's word that it serves would let any machine stop a line.

**Test.** `TestFleetMovesToANewClusterWithoutStoppingALine` now stops the nodes by signals, and carries the references over.

**Cost.** Labels still do not move, and references that were collected come back as imported ones.
