# A plant's pages did not say what its lines ran

**Found by.** A model that tested the pages, and had written none of them.

**How it showed.** A product read the same whether it was idle or running. A silent node showed one of its versions, and not the withdrawn one. HQ's lists had no model names, and the References form offered only a line's first name until another had images.

**Cause.** The pages showed nodes, and of a silent node only its gravest name. The form was filled from the catalog.

**Fix.** Each line shows its names in the words of `status`, and each node all of its versions. The form is filled from the plan.

**Test.** `TestPagesNameEveryProductHoldAndAlarmOfAPlantAlsoOnceItIsCutOff`, in a browser.

**Cost.** None.
