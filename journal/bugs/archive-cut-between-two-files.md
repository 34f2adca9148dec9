# An archive that was cut between two files was stored as a whole model

**Found by.** A model that tested the clients, which saw it once and left it as a lead.

**How it showed.** `POST /v1/uploads/tar` answered with the digest of the files that had come. ONNX's own check would miss its weights, but another runner's would not.

**Cause.** Go's tar reader gives `io.EOF` both for the end mark and for input that stops before a header.

**Fix.** The input's end is an error, so only the end mark ends an archive. Folders from a registry and `model get` use the same reader.

**Test.** `TestAnArchiveThatEndsBetweenTwoFilesIsRefused`, which failed first. It was not run again on processes.

**Cost.** An archive from a program that writes no end mark, or half of one, is refused. GNU tar, Python and Go write it.
