# Saving a line's references wrote one image over another

**Found by.** A model that tested the plants' data and the gate.

**How it showed.** `references list --save` said that it had saved two, and wrote one file.

**Cause.** It looked for a clash before it added the ending and the input's name.

**Fix.** It checks the whole names, and those of the classes' folders, which my test then found to clash too.

**Test.** `TestSavingReferencesWritesNoImageOverAnother`.
