# Going back made the next label file one of corrections

**Found by.** A tester of the pages, a model, which saw it once in Chromium.

**How it showed.** After an upload as "Corrections" and the browser's Back, the next file was saved as corrections too, and would have replaced first labels.

**Cause.** The server resets that choice, but a browser restores a form's fields by itself.

**Fix.** The field has `autocomplete="off"`.

**Test.** `TestControlRoomTakesNoFileForCorrectionsAfterGoingBack`, which failed first. Only Chromium was run.

**Cost.** None.
