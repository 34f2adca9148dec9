# The Roll back page left out versions that were not loaded

**Found by.** A model that tested the pages, and had written none of them.

**How it showed.** A cut-off plant could not find the version that would judge a parked product's next part.

**Cause.** The plan's versions were listed only while some node had never been heard.

**Fix.** They are always listed, after those that are loaded, and with their model names.

**Test.** `TestPagesPromiseOnlyWhatALineWithSeveralProductsWillDo`, in a browser.

**Cost.** The list is longer.
