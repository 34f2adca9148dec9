# The pixels of training, in time

## The problem

The node decoded with Go's `image/jpeg` and resized with `x/image/draw`. Both are correct, and neither gives what the training code
gave. A 4:2:0 JPEG was up to 29 levels off at color edges, since Go repeats chroma samples where libjpeg-turbo interpolates them. A
scratch that `cv2.resize` keeps 108 levels deep came out at 47, since OpenCV does not antialias. A resize went through 8 bits, which left
a 12-bit frame 16 levels. None of this gave an error. And a 5-megapixel JPEG took about 180 ms, once for each version.

## Where to decode

| Option | Result |
|---|---|
| Go's decoder | 150-240 ms, and the wrong pixels. Kept only for [versions that were gated on it](recorded-decoder.md) |
| libjpeg-turbo inside the node | Brings cgo into `kestrel`, and a crash on one frame would take both models down. Not built |
| In each runner | Twice for each frame, and again in every runner's language. Not built |
| A helper that sends the pixels over its socket | Not built. The 15 MB alone took 3.7 ms at best and 6.5 ms at the median through a socket pair, on a loaded machine. That is the whole margin over OpenCV |
| **A helper that writes them to shared memory** | 20-25 ms with the resize, where OpenCV takes 26-32 |

The helper speaks the runner protocol, so it needed no supervisor of its own. Resizing stays in the node, because PNG and raw frames need
it too, and each version may want another size.

The helper uses the libjpeg interface, not the shorter TurboJPEG one. Cameras pad their frames, which is a harmless warning, and a frame
that was cut short is a warning too, after which the library fills in gray. TurboJPEG does not let a caller judge each warning.

## Who holds a decoded frame

The first idea was that a frame keeps its pixels until both versions have judged it. Then each part that queues for a slow candidate holds
15 MB, and with a fixed number of buffers a slow candidate would starve the version that gives the verdicts. So a buffer is held only
while a version reads it, and is otherwise a cache. Both versions ask within the 20 ms of decoding, so they share it. One that comes
much later decodes again.

## Matching the libraries

Both resize in fixed point, across and then down, so equal values need their exact roundings: 22-bit weights and a rounding after each pass
for Pillow; 11-bit weights and three separate shifts for OpenCV. The first comparison, of 659 tensors, had no difference at 8 bits. Its pictures were Go's own
test photographs, and others drawn from a new seed at each run. It found nothing to tune. For 16 bits the libraries use floats, and we stay within
two levels.

`cv2.imread` with `IMREAD_GRAYSCALE` takes a color JPEG's luma plane, which differs from gray made of RGB where colors saturate. We make gray from
RGB, since the other version may need the colors.

## Speed

Four alternating runs on an idle virtual machine, each time with the libraries beside ours. glibc was told to keep freed memory. On the busy
development machine, without that, OpenCV had taken 36-45 ms, which flattered us.

| Median ms on 1 core, and on 4 | First (784807f) | Then (f27a806) | The library, then |
|---|---|---|---|
| `bilinear` to 256 | 20.1, 25.0 | 21.0, 23.6 | 27.3, 28.6 |
| Letterbox to 640 | 29.9, 29.9 | 26.2, 29.2 | 31.7, 29.3 |
| `pillow-bilinear` to 256 | 43.8, 34.6 | 43.0, 34.6 | 45.5, 47.8 |

The machine was noisier the second time: the libraries had taken 27.2 and 26.4 ms for the letterbox, and 38.1 and 37.7 for Pillow's filter. So
read the letterbox on four cores, and Pillow's filter on one, as level with the library, and not as faster.

- The first version had one loop for both libraries, and lost to OpenCV on the letterbox. Loops for exactly two taps, and using the 5 MB
  input again, halved the resize on the development machine, from 5.0 to 2.7 ms.
- We expected four bands in parallel to help every filter. They cost OpenCV's filter about 5 ms, and save Pillow's 9, so only those use them.
- Unrolling Pillow's inner loop four times (49c2337) changed nothing, and went again.

Through a whole node, with `"resize": true` and a runner that does next to nothing, a verdict went from 190 ms (177-223) to 43 ms (41-43).
