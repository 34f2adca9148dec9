# A new order of the lines stopped a download for good

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** Nodes said that they were downloading, and none ever had the model.

**Cause.** A node kept its first feeders. Those of two orders waited for each other.

**Fix.** A new roster drops them, and a node takes none from an agent whose plan is older than its own.

**Test.** `TestANewOrderOfTheRosterEndsTheOldFeeders`.

**Cost.** None found.
