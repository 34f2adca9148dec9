# A sound model with a quantized output was refused, or had every verdict marked

**Found by.** A tester of frames and the lines' watch, a model that had written none of the code.

**How it showed.** A graph that ends in `Softmax` and `QuantizeLinear` gives bytes, and 128 is a sound threshold. The check said that no score could reach it.

**Cause.** The walk back to the activation passed a quantization as it passes a reshape.

**Fix.** It does so only behind a dequantization. It now also knows `QLinearSigmoid` and `QLinearSoftmax`.

**Test.** `TestAModelJSONThatContradictsItsFileIsRefused`, whose new rows were seen to fail before the fix.
