# An agent that heard nobody said that the lines had stopped

**Found by.** A model that tested the pages.

**How it showed.** Its pages said "No node serves" of a judging line, offered a spare for a healthy node with no warning, and called a rollback in force that no node had.

**Cause.** An agent took its own silence for the nodes'.

**Fix.** An agent that hears no node and no other agent is isolated. It calls no node down, says so on its pages with the other agent's address, and answers a rollback with "no node has the order". It still takes orders and spares, since it may be the plant's last machine.

**Test.** `TestAnAgentThatHearsNobodyCallsNoNodeDown`, `TestControlRoomOfAnAgentThatHearsNobodySaysSo`.

**Cost.** Where a plant's only agent outlives all its nodes, its status lists no stopped line. Its metrics still raise the alert.
