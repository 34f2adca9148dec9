# A repeated publish believed an old check

Replicas read their models every six hours. If every copy was damaged in between, publishing the files again exited 0 and uploaded nothing, although that is the documented repair.

A publish of files that HQ already keeps now has each replica read its copy first. Reading 800 MB can outlast one call, so the reading goes on by itself and the publisher asks again.
I first meant to tie a reading to the request's id, but a client that sends none would then never get an answer. A reading that took over 1.5 s stands for a minute instead.
