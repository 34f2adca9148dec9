# The quality CSV wrote a class as a formula

**Found by.** A tester of access, a model that had written none of the code.

**How it showed.** A class such as `=1+1` went into the file as it was.

**Cause.** Only the plant's files guarded their cells, in a package that HQ may not import.

**Fix.** That guard moved to `platform/spreadsheet`, and both use it.

**Test.** `TestAClassIsNoFormulaInTheQualityCSV`, which failed first.

**Cost.** A program that reads the file sees an apostrophe before such a class.
