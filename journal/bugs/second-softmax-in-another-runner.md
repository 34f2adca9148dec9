# A second softmax passed everything, unless the file was ONNX

**Found by.** A model that tested access and the runners, and had written none of the code.

**How it showed.** A PyTorch model that ends in a softmax, with `"activation": "softmax"` and a threshold of 0.8, passed 20 of 20 defects.

**Cause.** Only ONNX files were examined.

**Fix.** A runner may state its output's range, as `kestrel-pytorch` now does. For any runner, the node also [watches the values](../models-that-cannot-reject.md).

**Test.** `TestThePyTorchRunnerBoundsAModelsOutput`, `TestAnyRunnersSecondActivationIsMarkedUntilTheModelGivesALogit`.

**Cost.** Two optional fields in the runner protocol.
