# A file with both results for a part imported if the rows' times differed

**Found by.** A model that tested the clients and connectors, on real processes.

**How it showed.** A filled-in trace had a row for each view. Parts with one OK and one NOK stood as good.

**Cause.** The file compared times to the millisecond and lines by their case, while an agent joins all within ten minutes.

**Fix.** The file uses the agent's rule. Of two like rows, the one with a class is now sent; from reading, that class was dropped.

**Test.** `TestFilesThatCouldBeMisreadAreRefused`, which failed before for this file.

**Cost.** Checking a file keeps a second entry for each row in memory.
