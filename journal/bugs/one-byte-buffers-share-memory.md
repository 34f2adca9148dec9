# A PyTorch model's buffers of one byte shared their memory

**Found by.** A tester of the fixes, a model that had written none of them. Release 4 has the bug too.

**How it showed.** A sound model noted its last result in a bool buffer, and multiplied its score by another that it never wrote. Every second defect passed unmarked. With a flag that began as false, each defect got a 503.

**Cause.** `torch.export.load` builds tensors on `bytes` without a copy, and Python has one object for each single byte. So equal buffers of one byte shared their memory with each other, and with the first byte of the runner's replies.

**Fix.** After the load, each tensor whose storage is one byte gets a copy of its own.

**Test.** `TestAPyTorchModelsBuffersOfOneByteShareNoMemory`.

**Cost.** Two tensors that were exported as views of one single byte no longer share it.
