# The Labels page used one file's columns for the next

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A person named the result column for one file, and sent another from the answer's page. That one had an inspector's column, and would have been refused.
It was saved with the camera's verdicts, so a defective part was labelled good.

**Cause.** The form repeated the columns after every upload, inside a fold that opens only after a refusal.

**Fix.** It repeats them only after a refusal, as it already did with the rows' kind. The choice of line still stays, since it is in plain sight.

**Test.** `TestControlRoomCarriesNoColumnOverToTheNextFile`, in a browser.

**Cost.** Whoever sends several files of one odd layout names its columns each time.
