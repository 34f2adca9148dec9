# Nodes threw away the second copy of acknowledged labels

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** With one agent down, 1.5 million labels were acknowledged. After the other lost its disk about a third were gone.

**Cause.** A full node dropped its oldest labels, whoever had them.

**Fix.** It drops a file only once every agent has said that it has it, and otherwise refuses.

**Test.** `TestAFullNodeRefusesLabelsUntilEveryAgentHasItsOldest`.

**Cost.** A plant whose agent stays down takes no more labels once its nodes are full.
