# A flat output was folded onto fewer classes

**Found by.** A model that tested access and the runners, and had written none of the code.

**How it showed.** A model gave `[4]`, and `classes` named two. The third counted as the first, and a part that scored 0.97 there passed.

**Cause.** Any multiple of the classes was taken as rows. That was meant for protocol 1, and only its load objected.

**Fix.** `output.misreads` objects in either protocol, and publishing refuses such an ONNX file. The version still loads, since its line may have no other.

**Test.** `TestAnOutputThatWouldBeReadInTheWrongPlacesIsRefusedOrMarked`.

**Cost.** A model that does give rows in one flat list must now give their shape.
