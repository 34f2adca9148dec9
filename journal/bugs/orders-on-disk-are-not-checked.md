# A machine obeyed any stop order on its own disk

**Found by.** A tester who checked a record of clients' requests, a model that had written none of the code.

**How it showed.** Another plant's order, put on an agent's disk, withdrew a version for ever.

**Cause.** The saved plan was verified at a start, and the saved orders were not.

**Fix.** They are. Those that fail are logged and dropped.

**Test.** `TestAMachineObeysNoUnsignedOrderOnItsDisk`.

**Cost.** None found. The unsigned decisions of release 1 cannot be checked.
