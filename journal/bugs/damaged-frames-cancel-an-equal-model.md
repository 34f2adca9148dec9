# A camera's damaged frames cancelled an equal model

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A camera cut one frame in 25 short, on a line of one-slot nodes. The old model under a new name was cancelled for failing on 4% of the parts,
"and the old one on 0%".

**Cause.** A part without a verdict counted against the candidate unless a second version had failed on it too, and a one-slot node has none to ask.

**Fix.** A frame that does not decode counts against no version there.

**Test.** `TestRecordSaysWhatEachVersionDid`, which failed first.

**Cost.** None seen. A frame that decodes and fits no model, such as one of the wrong size, still counts against the candidate on such a node: nothing there can
tell that from a candidate with the wrong input.
