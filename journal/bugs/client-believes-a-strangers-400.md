# The Go client gave up every part that another inference server refused

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** With one of three addresses passed to another server, 40 of 120 parts had no verdict.

**Cause.** Any 400 with an `error` was taken for the frame's fault.

**Fix.** It must have the words "bad input", as those of every release's nodes do.

**Test.** `TestAnotherServersRefusalIsNotTheFramesFault`, which failed first.

**Cost.** None.
