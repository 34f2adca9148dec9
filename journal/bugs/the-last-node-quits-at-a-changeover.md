# A line's last node quit at a changeover

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A node that had been told to stop stayed for its line, and ended as soon as the product changed.

**Cause.** It might go whenever no name served.

**Fix.** It also stays while it loads a name whose parts are coming, and then asks for its turn again.

The first fix never asked whether the node was the last, so [a hung load kept any node from stopping](hung-load-keeps-a-node-from-stopping.md).

**Test.** A scenario of `TestChangeovers`: "a line's last node stays through a changeover".

**Cost.** A stop during a changeover takes a load longer.
