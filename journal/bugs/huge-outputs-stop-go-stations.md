# A version with over 64 MiB of outputs stops stations on the Go client (open)

**Found by.** A tester of the clients, a model, on real processes.

**How it showed.** A version returned 17 masks of 1024 by 1024 floats. 12 of 12 parts got `ErrNoVerdict`, while a plain HTTP station got its verdicts and
status showed both nodes current. With 15 masks all came. No part passes unjudged.

**Cause.** The client asks for all outputs as binary tensors, which a node does not cap, and refuses an answer over 64 MiB.

**Not attempted.** A cap on the node would take outputs from other clients, to which release 2 promises all. Lifting the client's limit would let any
server at a node's address fill a station's memory. Asking again for the verdict alone needs a second kind of request, and would judge and send every
part twice.

**Test.** `TestAVersionWithHugeOutputsStopsNoGoStation`, expected to fail.
