# `kestrel logout` left the session valid

**Found by.** A model that read the manual for what it admits, and one that then ran each case on real processes.

**How it showed.** A copy of the sign-on got 200 at all three replicas.

**Cause.** The command only deleted its file.

**Fix.** It calls `DELETE /v1/session`, which records the sign-out as the pages do. It deletes the file in any case, and fails if HQ was not told.

**Test.** `TestSigningOutEndsThatSignOnAndNoOther`.

**Cost.** `logout` needs a majority at HQ to exit 0.
