# A loaded model must not change with its disk

ONNX Runtime maps external data, and copies only the weights that it repacks, such as those of a matrix product. Zeroing one block of a loaded
model's `model.onnx.data` turned a reject into a pass, with no error. The node verifies a model only before it loads it.

| Option | Against |
|---|---|
| Put the weights into the protobuf, and load from memory | A protobuf ends at 2 GB, which is why exports have external data |
| Hand the files to the library as memory | The Go binding does not expose that call, and we could not be sure that it covers weights in subgraphs |
| Write to every mapped page, so that the kernel copies it | Truncating a file discards those copies too |
| Copy the folder to a memory file system | Holds all of the model twice, repacked weights included |
| **After the load, replace each mapping of the model's files by a copy at the same address** | Needs Linux's `mremap` |

Only the last was built. It copies just what the library still has mapped, at the load's low priority, and needs no knowledge of the library.
Those weights now count as the runner's own memory, where the kernel could drop them before. With the call taken out, the test's score goes from 1 to 0.

Other runners must see to this themselves, and the manual says so. A file that changes between the node's verification and the end of the load
is still not noticed.
