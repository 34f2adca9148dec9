# HQ counts its replicas by their certificates

## The problem

The leader filed each replica's answer under the place of its address in `replicas`. When a dead replica's name failed over to another, that one counted twice, and `model publish` exited 0 with one copy of the files.
[The plants had the same fault](who-has-answered.md).

## Options

| Option | Verdict |
|---|---|
| Take any replica's answer, and count names, as a node does with agents | Raft already needs the list in order, so nothing is gained. Each caller would have to count names |
| **Take only the answer of the replica that was meant** | Built, once for HQ's own calls and once for Raft's. Another's answer counts as silence, and says whose it was |

The connection is then dropped. A pooled one would otherwise go on leading to the wrong replica after the name is put right.

## What else was counted

| Where | Finding |
|---|---|
| Lists of revocations, for a replica whose disk fails | One replica could be its own majority |
| Raft's votes and acknowledgements | Sound: a message counts only from the certificate that it names, and only at the replica that it is for |
| The boot rule | Sound: a replica refuses a call that is meant for another |
| A replica's status | It took the dead replica for reachable, and so spoke of an election where a majority was missing |
| `hq replicas` | It listed one replica twice, and the dead one not at all |
| Agents and other commands | They take the first sound answer, and count none |

A follower suspects its leader when a stream from it ends, so a stream that is refused again and again would unsettle it. A stream now names the replica that it is meant for. Release 5 ignores that, so the sender also waits 5 s between such tries.
