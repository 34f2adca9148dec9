# Telling that a model is still being copied

A version's name is spent for ever, and publishing took whatever length a file had at that moment. Only ONNX files have a structure that shows a
missing end. No single check covers every way to copy:

| Check | Misses |
|---|---|
| Sizes, times and names are the same after the reading as before | A small model is read between two writes |
| The newest file is 2 s old, waiting if need be | A copy that stalls for longer |
| No process has a file open for writing, which Linux tells by refusing a read lease | Another user's files, shared folders, and writers that close the file in between |

All three are used. Looking through `/proc/*/fd` would do for the last, but sees only one's own processes, whereas a lease sees a file
server's too. What still passes is a copy that pauses for over 2 s with its file closed, or on another machine.

The wait costs 2 s when a model is published straight after its export. Simulated models are written with an earlier time, so labs and tests
do not pay it.
