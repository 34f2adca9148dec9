# The labels API gave another plant's label to this plant's part

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** A label with `"plant": "p02"` was saved in p01. As a file, it was refused.

**Cause.** The API did not read the field.

**Fix.** It refuses a batch in which a label names another plant.

**Test.** `TestALabelThatCannotMeanWhatItsSenderDidIsRefused`.

**Cost.** A sender that has its own code for the plant under that name must send the id, or leave the field out.
