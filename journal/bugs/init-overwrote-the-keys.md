# `hq init` overwrote a cluster's keys

**Found by.** A tester of the operator's tools, a model that had written none of the code, on real processes.

**How it showed.** With `ca.pem` and `operator.yaml` moved away, a second `hq init` replaced the CA's key.

**Cause.** It looked only for those two files.

**Fix.** It refuses if any replica's folder is not empty.

**Test.** `TestInitOverwritesNoKeys`.

**Cost.** After an `hq init` that failed half-way, you must remove its folders.
