# A picture's file that was sent as UINT8 was judged as one row of pixels

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A station sent a PNG as UINT8 [1, length], as is usual with Triton. The model saw the compressed bytes, stretched, and passed 20 of
20 defective plates.

**Cause.** Any two dimensions were taken for a raw frame's height and width.

**Fix.** A frame of one row or column is no raw frame, unless the model's input is one too. It gets 400, with what the model takes.

**Test.** `TestAFileThatIsSentAsNumbersIsNoRowOfPixels`, which failed first.

**Cost.** None seen.
