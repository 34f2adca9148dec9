# A batch's misplaced `correction` was refused only as JSON's `true`

**Found by** a tester, a model, as a lead. `"correction": "true"` or `1`, or `secondLook`, beside `labels` got 200, and every label was saved as a first one.

**Cause.** The guard compared with `true`, and knew one spelling.

**Fix.** It knows the spellings that a label's guard knows, and `1`, `"true"` and `"yes"`. **Test.** `TestAMisplacedOrMisspeltKindOfLabelIsRefused`.
