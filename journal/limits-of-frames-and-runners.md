# Faults of frames and runners that are left

Testers, all models, found these or argued that they have no fix. Each has a test that is expected to fail.

- **Damage that keeps a frame's length.** BMP, raw and plain TIFF frames are any bytes of the right count, and so is a JPEG whose tail happens to
  end with its last block. A tester, a model, showed the same of TIFFs with LZW or PackBits. With Deflate, 300 of 300 frames with a hole of zeros were refused. Only a checksum from the camera could show it. The argument stands.
- **A copy that stalls over older weights,** or in a file that publishing cannot read. The bytes are a valid model. It stands too.
- **An extra reply that comes after the runner has read the next part** cannot be told from that part's answer. Numbered messages would mend it, and would be a third protocol.
- **A hole of zeros with the decoder `go`,** on a node without the helper. Go's decoder shows no codes, so the check would be a second Huffman reader, in Go.
  Installing the helper mends it, and I wrote none.
- **Deep frames at sharp edges.** A tester saw 12-bit noise up to 45 levels from Pillow's resize of floats. A node clips after each direction. Published versions must
  keep their pixels, so a fix needs a new decoder, and I did not write one.
- **A version that is never a candidate** escapes the checks that only a load can make. A node cannot tell its first load from that of a version which its line depends on.
  HQ could tell it, but a refusal there is no cure: after `--initial` the line has nothing else, and after `--to` it would stay on the withdrawn version. So only publishing can
  refuse in time, and it has no runner. It would have to run a stranger's code at HQ, or read PyTorch's graph with a second copy of the example runner's rules. I tried neither.
- **Planes of classes from a runner of protocol 1.** Its reply is a list of floats, and three pixels of two planes are the same six floats as three rows of two classes.
  Refusing such candidates [was tried](bugs/segmentation-read-across-pixels.md), and stopped every rollout of rows on those runners. The argument stands.
- **Noise that PyTorch adds only in training.** The export keeps the operators and drops the condition, so its graph is that of a model which adds the noise on purpose.
- **A station that names no line** [cannot tell a stranger from its own node](bugs/client-keeps-a-foreign-node.md).
- **An ONNX output that loses a dimension which its file states.** The binding, also at 1.38.1, cannot return such a value.

**Later** the extra reply, deep frames and the version that is never a candidate were mended, wholly or for new versions. [What is open now](open-edges.md).
