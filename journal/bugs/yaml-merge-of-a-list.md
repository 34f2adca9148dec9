# `<<: [*a, *b]` was refused

**Found by** a model that tested the operator's tools. The manual says that `<<` works.

**Cause.** The reader took only one mapping there.

**Fix.** It takes a list too, in which the earlier mapping wins, as in YAML. The table in `file_test.go` has the cases, which failed first.
