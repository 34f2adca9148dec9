# A folder named `good` could be added as defective

**Found by.** A model that tested the operator's tools, as a lead.

**How it showed.** `references add masters/good --defective` saved every image with the wrong truth.

**Cause.** Only the names of subfolders were checked.

**Fix.** The folder's own name is checked too, unless it is a number, which is more likely a batch than a result. Folders above it are not.

**Test.** `TestAFolderThatIsItselfNamedForTheOtherTruthIsRefused`.
