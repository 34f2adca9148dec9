# `index` on a segmentation map passed everything

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** With a classifier's `model.json`, an output of `[1, 2, 32, 32]` passed 20 of 20 scratched plates.

**Cause.** The check counted the values and ignored their shape, which protocol 1 does not even give.

**Fix.** Publishing refuses `index` on an output with two long dimensions, or over 2,000 values. Such models now get protocol 2, so that a load objects for any runner. Each reply is checked too, since a shape may change with the part.

**Test.** `TestAnOutputThatWouldBeReadInTheWrongPlacesIsRefusedOrMarked`.

**Cost.** A model that means one cell of a table must flatten it. A runner that knows only protocol 1 is started twice, and there a map of up to 2,000 values still goes unseen.
