# No model came from an MLflow with `--static-prefix`

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** Publishing got 404, with the prefix in the address or without it.

**Cause.** MLflow 3.10 moves its files under the prefix, and leaves `api/2.0` outside it.

**Fix.** After a bare 404 the command asks `ajax-api/2.0`, which is under the prefix. Nothing tells it a prefix that the address lacks, so then the error asks for it.

**Test.** `TestAModelComesFromAnMLflowWithAStaticPrefix`, on MLflow 3.10.

**Cost.** One more request after a 404. This was read from the fix, and not measured.
