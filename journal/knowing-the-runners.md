# Knowing which lines can run a model

A model whose runner or GPU is missing fails safely, at its load, but the engineer learns that only after the download. So nodes report their runners.

| Question | Choice | Why |
|---|---|---|
| Refuse, or warn? | Warn, and name the lines | A failed load leaves the line its version, and one node of 3,000 should not block a release. A missing JPEG helper is refused, since that model loads and then judges nothing |
| When to look? | When a folder of runners changes, and every ten minutes | Asking `kestrel-onnx` starts a process: 38 ms with the CPU's library, and 167 ms with CUDA's. The search for the JPEG helper had run in every poll |
| How to keep a model off the CPU? | The load fails unless `cpu_fallback` is set, and a provider forces protocol 2 | ONNX Runtime gives the CPU what a provider leaves, and release 1's runner ignores options that it does not know |

The rivals were reasoned about, not built. No provider has run on a GPU. A CUDA build of ONNX Runtime 1.26 without a driver was refused, as it should be.
