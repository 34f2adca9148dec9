# Fixed or content-defined chunks

## The problem

A retrained model often keeps most of the previous one's bytes, and at first all of it crossed the link again. Now a store copies each
chunk whose hash one of its models has. That works only if the shared bytes are cut alike in both models, and a header that grows by a
byte moves everything behind it.

## Both were built

Commit 02bbf2a reuses fixed chunks of 256 KiB. The kept design cuts where a Rabin fingerprint says (restic/chunker), between 64 and
512 KiB, about 128 KiB on average. Those sizes were the first tried.

`kestrel lab bench delivery --nodes 20 --shared 0.9 --dir /dev/shm`, 100 MB, one run each, on a busy 32-core AMD EPYC virtual machine:

| Link payload over the model, and the last node's time | Fixed | Content-defined |
|---|---|---|
| Shared runs in place | 0.108, 1.04 s | 0.106, 1.03 s |
| `--shift` | 1.003, 8.21 s | 0.110, 1.07 s |

With 47 nodes and 61 MB, shifted, content-defined chunks gave 0.115.

`go test -run '^$' -bench Cuts -benchtime 1x ./internal/store` uses generated float32 tensors of 4 bytes to 2 MB, normally distributed, or
pruned to four fifths zeros. No trained model was measured. The table gives the part of the model that must cross, manifest included.

| Model | Change | New bytes | Fixed 256 KiB | Fixed 128 KiB | Content-defined |
|---|---|---|---|---|---|
| 23 MB | Last layers | 0.113 | 0.117 | 0.117 | 0.129 |
| 23 MB | The same, and a longer header | 0.113 | 1.000 | 1.001 | 0.136 |
| 23 MB | The same, pruned | 0.148 | 1.000 | 1.001 | 0.161 |
| 23 MB | Every tenth tensor, in place | 0.286 | 0.392 | 0.336 | 0.386 |
| 97 MB | Last layers | 0.085 | 0.088 | 0.087 | 0.087 |
| 97 MB | The same, and a longer header | 0.085 | 1.000 | 1.001 | 0.087 |
| 97 MB | The same, pruned | 0.102 | 1.000 | 1.001 | 0.105 |
| 97 MB | Every tenth tensor, in place | 0.041 | 0.178 | 0.108 | 0.140 |

Fixed chunks of the same mean size win by up to five points when nothing moves, and lose everything when anything does.
Cutting by content halves the speed of a scan, from about 800 to 430 MB/s. Only `model publish` and the replica that receives the upload pay that.

## Not built

With fixed chunks, each receiver could search its old model at every offset with a rolling hash, as zsync does. Every node would then
do that search for every download, where cutting by content is done once.

## Around it

The copying runs beside the transfer, so the link does not wait for the disk, and a relay offers the chunks that it is still copying.
One request names up to 256 gaps, so scattered changes do not cost a round trip each.
