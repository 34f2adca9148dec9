# One check of frames for every version

## The problem

Which frames a version accepted was frozen with its decoder. Versions from before release 3 judged 24 of 51 test JPEGs whose transfer had broken off
in an earlier frame's bytes, and the decoder `go` had a second, weaker check of its own for nodes without the helper. Five known issues came from that.

The bytes of such a frame are also those of a whole frame from a camera that appends junk. That is a fact about the camera, and release 3 kept it in
the model (`"decoder": "libjpeg-turbo"`), where it also covered every other line that ran the model.

## Options

| Option | Result |
|---|---|
| Every version refuses a doubtful frame, and the fleet file may state the habit | The first design. A quick prototype refused all 2,000 whole frames of a camera that appends junk, so an upgrade could stop a line. It needed a node that tells its mates not to leave. That has holes: a restarted node says that it serves before it has seen a frame, and a line of one has no mate. Not built |
| Every version marks it | One rule. But a station that reads only `reject` gets 400 from `strict` today, and would get a pass. Not built |
| **`strict` refuses as before, earlier decoders mark, and the fleet file may state the habit** | No version is less safe or less available than in release 3. A line that misses the upgrade step keeps its verdicts, all marked |

The check is now the same for all, and so are the pixels of `strict` and `libjpeg-turbo`. `TestNoDecoderVouchesForABrokenTransfer` gives each decoder the
broken frames, and none is judged unmarked. The check in Go went (103 lines): a JPEG that the helper has not vouched for is marked, and the helper moved to the main package.
It is at `/usr/bin`, and not where `kestrel-onnx` had it, because dpkg would lose a file that two packages share when one goes back.

## A camera that loses its region

A `crop` is right for one size of frame, and nothing stated that size. `frame` now does. Requiring it would have broken every publishing job, and left the
published versions as they were. So a node also learns the sizes of its first 100 frames for each crop, saves them, and marks any other. That is a guess, so it only marks,
and `frame` overrules it. It is wrong if the camera is broken during those first frames. A model with only `resize` is left alone: stations
that cut each part out, and lines with several products, send other sizes by right.

## What no check can see

Bytes that stand for lost ones, and fit, make a sound file. `TestAFrameThatEndsInAnotherIsTheFileOfASoundPicture` decodes half of one BMP and half of
another, encodes that picture, and gets the same bytes. A checksum from the station would cover bytes that are mixed already.
The same holds for a model's copy that stalls over older weights: `TestACopyThatStallsOverOlderWeightsIsTheFolderOfASoundModel`. Both are stated limits now.
