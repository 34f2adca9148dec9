# A waiver left its wave's optional lines on the old version

**Found by.** A model that tried the fixes of the gate, and had written none of them.

**How it showed.** An operator waived wave 2, and the version was promoted. A line that the wave did not require, and that had no labels, stayed on v1.

**Cause.** The [fix for untried lines](line-without-a-shadow-serves-untried.md) holds each line that had no shadow when its wave begins. A waiver lifted only the holds for which the wave waited.

**Fix.** `advance` itself ends those waits, and names the lines. An alarm on an optional line stays.

**Test.** `TestAWaiverFreesItsWavesLinesThatHadNoShadow`.

**Cost.** None.
