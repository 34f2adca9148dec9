# A file with a minority of rounded ids imported

**Found by.** A model that tested the plants' data and the gate, in a test of the package.

**How it showed.** 60 of 200 serial numbers of 18 digits ended in 000, so each named a neighbour.

**Cause.** The check wanted half of the ids to end in zeros.

**Fix.** It adds up each id's chance of doing so, and refuses a count over five standard deviations and two above that.

**Test.** `TestFilesThatCouldBeMisreadAreRefused`, which failed before for this file. We did not show it on real processes.

**Cost.** A lab that samples every tenth serial number of 16 digits, among others, must now mark those as text. A few rounded ids of 16 digits still pass.

**Second look.** A model that tested this fix on real processes had true ids refused that release 2 took: times from a 10 ms clock, and ids that end in a cavity's number. Last digits need not be random. The count of zeros is now compared with the file's commonest other ending, where that is above chance. `TestLongIDsThatOftenEndInZerosByTheirFormImport` failed before. True ids that end in zeros far more often than in anything else are still refused, since a partly rounded file has the same bytes.
