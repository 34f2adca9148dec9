# Real frames at the pace of their upload

## The problem

We had timed only JPEGs. Beside OpenCV and ONNX Runtime called directly, a node of release 3 took 2.3 times as long over nine formats of 5 megapixels, and 7 times for a 12-bit frame.
At 40 a second, such frames and color BMPs were late. A model found it by sending what cameras send.

## The limit

A server that reads a request and does nothing took 2.8 ms for 5 MB and 7.3 ms for 15 MB, on the development machine's loopback. The libraries have no socket, and need 3 ms with a small model.
So a raw frame cannot come under two to three times their time there. `bilinear` reads 448 rows of 2,048, so every pass over all the pixels is waste. Pillow's filters weigh each level
two to six times, which at one multiplication a cycle is 8 to 25 ms for a color frame.

## Each change

The first five rows are medians in ms from the quietest of three alternate runs on an otherwise idle virtual machine. Each format meets only its own change, and for 12 bits also the kept tables.
The others are ranges of three alternate runs on the busy development machine.

| Change | Timed on | Before | After | The libraries |
|---|---|---|---|---|
| 16-bit levels stay in the request, and `bits` is checked by an OR of words (`cd00af1d`) | A 12-bit frame | 34.4 | 10.4 | 4.3 |
| BMPs are read in place (the same) | Gray; color | 27.5; 36.2 | 7.2; 10.8 | 7.2; 8.2 |
| A faster inflater, with the filters on a second core (`58040d0d`) | PNG, gray; color | 69; 191 | 43; 108 | 38; 89 |
| gRPC's images stay in the request (`150cf73e`) | 5 MB; 15 MB | 11.2; 24.5 | 10.3; 18.4 | Ours over HTTP: 7.3; 11.2 |
| None | JPEG; 8-bit gray | 28.6; 7.5 | 28.0; 7.3 | 27.2; 4.1 |
| A recipe keeps its tables (`da9ccd97`) | A 16-bit frame to its tensor | 1.8 to 2.2 | 0.6 to 1.1 | |
| Equal recipes share the tensor (the same) | Two versions, `pillow-bilinear`, one core | 20 to 34 | 10 to 16 | |
| Eight rows in one pass (`e013b094`) | One core, gray, `pillow-bilinear`; Lanczos | 14 to 15; 38 to 44 | 4 to 6; 8 to 10 | |
| | Color | 17 to 23; 50 to 63 | 12 to 22; 21 to 33 | |
| The Go client borrows the image (`c722b96d`) | 5 MB; 15 MB, to a node that does nothing | 5.8 to 7.2; 15 to 17 | 3.3 to 3.5; 9 to 10 | |

The nine formats had no TIFF, so we made files with Pillow and OpenCV. Uncompressed TIFFs were the worst of all, at 25 to 95 ms to a tensor, and take 0.4 to 4 ms in place.
The first paced run then showed that Pillow's filters overload four cores, and `"resize": true` is one of them. That led to the stacks of rows.

## All together

| Three alternate runs | Release 3 | After | Target |
|---|---|---|---|
| Time over the libraries', the geometric mean of nine formats | 2.26, 2.30, 2.62 | 1.41, 1.66, 1.57 | 1.4 |
| The same over gRPC | 2.89, 3.00, 3.35 | 1.78, 2.02, 1.94 | 1.3 times HTTP's |
| p99 in ms at 40 a second, with `bilinear`: 12 bits | 527 to 1,174 | 27 to 42 | 60 |
| Color BMP | 100 to 1,632 | 23 to 37 | 60 |
| Raw color | 22 to 27 | 33 to 43 | 60 |
| With `pillow-bilinear`: 12 bits | 1,529 to 1,584 | 34 to 58 | 60 |
| Raw color | 428 to 1,000 | 102 to 127 | 60 |

The first and last targets are missed. In the first two rows, other tenants held the host's cores up during one run of release 3 and the last two of ours. gRPC meets its target only in the mean: a raw frame takes 1.1 to 1.7 times HTTP's time.
Raw color with `bilinear` came out worse, and we have not found why. In an earlier series with heavier models it was 31 to 54 against 34 to 37. Both builds were sent their frames by the new client.

## The same pixels

Each short cut takes only a plain, whole file, and leaves all others to Go's decoder, so refusals keep their words. A test makes files of every layout, damages a third of them, and compares
the two ways. It found one difference before we landed: a TIFF with a tag that points outside the file was judged, where the decoder refuses it.
The old and the new code also gave the same bytes for 40,000 random frames and recipes.

## What failed, or was left

| Idea | Result |
|---|---|
| Huge pages for requests, one buffer in place of four, or a fixed receive buffer of 256 kB to 4 MB | No gain on the server that does nothing. The smallest receive buffer cost up to a fifth more |
| CUBIC in place of BBR | 15 MB in 5.9 ms, not 8.4. But the station's machine chooses that |
| A send buffer that holds a whole tensor for the runner | 320 to 354 µs, against 301 to 341. Shared memory could save only that 0.3 ms, and would change every runner |
| HTTP/2 frames of 16 to 256 kB | No gain, and a fifth worse at 16 kB |
| An HTTP/2 window of 4 MB | 1.8 ms less for 15 MB, but 1,000 connections could then hold 4 GB |
| An HTTP/2 server of our own, without net/http's two copies | Not built. Python's client alone needs 9 ms of CPU for 15 MB |
| Stacks with their colors interleaved | Go spilled the loop's registers. One color at a time is about a fifth faster |
| The client writes straight from the image, and breaks that write off when `Judge` returns | Not built. A node counts a broken upload as an unjudged part. So the bytes pass through 256 kB of cache, and are copied whole only if a node is still out |
| An inflater of our own, or one in C | Not built. Inflating is two thirds of a PNG's CPU, and the largest cost that is left |
