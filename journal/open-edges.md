# What is open in frames, runners and clients, and why

Each has a line in the README's known issues, and a test that is expected to fail.

| Fault | Standing | Why |
|---|---|---|
| Other bytes that fit, in a frame without a checksum | No fix is possible from one frame | Any bytes of the right count are a BMP or a raw frame. [Of the broken JPEGs that `strict` judges](bugs/broken-jpegs-are-judged.md), many are byte for byte what an encoder writes. Comparing with earlier frames would catch a part of them; it was weighed there, and not built |
| Broken JPEGs, white as zero and clipped resizes, in versions with an earlier decoder | No fix is possible for them; fixed for new ones | [The same bytes](bugs/whole-jpegs-refused.md) are whole frames, or [right pixels](bugs/tiff-tags-ignored.md), for another line that serves today, and a published version must keep its pixels. Publishing the folder again takes it through a gate |
| Zeros for only the last blocks, with the decoder `go` and no helper | [Fixed for longer holes; a closer mark was tried](bugs/jpeg-hole-of-zeros.md) | The decoder stops before it reaches the mark, which lies two blocks into the run. One block in, it refused a whole frame that is judged today. Only a second reader of the codes could look closer. The helper is one |
| A copy that stalls over older weights | No fix is possible | The folder is then a valid model that nothing is writing on this machine. Someone who meant to publish just those bytes would show the command the same. Only a checksum from the exporter could differ, and [exports have none](bugs/stalled-copy-is-published.md) |
| The same, with zeros that are not a file's last MiB, or in another runner's file on a disk that shows no holes | [Fixed where the disk shows the hole](bugs/stalled-copy-is-published.md); no fix is possible for the rest | The bytes are then those of a whole model with padding, or with pruned weights |
| A version from before release 3 that is never a candidate | [Fixed for new ones](bugs/first-version-is-not-checked.md); no fix is possible for these | The checks also refuse a model that draws a mask on purpose. Release 2 served that, and a line may need it as its fallback, or as its first model |
| A late extra reply | [A fix was built, and undone](bugs/extra-reply-shifts-verdicts.md) | A verdict that is held until the runner reads on waits for whatever the runner does after replying, which makes a serving line late at the upgrade |
| A station that names no line | [Both rules were tried, and no rule in the client can work](bugs/client-keeps-a-foreign-node.md) | Swap the lines' names, and each history becomes the other |
| Planes of classes from a runner of protocol 1 | [Tried, and no fix is possible](bugs/segmentation-read-across-pixels.md) | A list of floats has no shape. Refusing all such models stopped the right ones |
| Noise that PyTorch adds only in training | [No fix is possible](bugs/pytorch-training-mode.md) | The export is that of a model which adds the noise on purpose |
| A mask that PyTorch draws on purpose | [No fix is possible](bugs/mask-on-purpose-is-refused.md) without serving stochastic depth again | The export is that of a model in training mode, and a new cluster has no record of what served before |
