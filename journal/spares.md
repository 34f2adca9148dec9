# A spare node without HQ

The rules are in `internal/site/spare`, the certificate in `internal/pki/provisional.go`, and HQ's part in `internal/hq/rollout/spares.go`.

## The problem

Replacing a node took an admin at HQ, to revoke the old key and make a token, and the link, to sign the new one. A cut-off line whose only
node died stayed stopped, with a spare on the shelf and the model on both agents.

## Who vouches for the spare

Only the last option was built.

| Option | Why not, or why |
|---|---|
| A CA key for each plant | A stolen agent could make agents, and certificates that browsers and Prometheus believe |
| Spares enrolled in advance, without a name | Every use of a certificate takes the name from it. And the spare is often the machine that was bought yesterday |
| A signed admission, sent to every node | Line mates refuse the spare until it has reached them, and a node on an old disk refuses it again |
| **The agent signs with its own key** | Each machine can check that alone. An agent already speaks for its plant's nodes, so it gains little |

The agent's certificate travels inside the spare's, as an extension. A chain would have been the usual form, but every caller, file and
check here handles one certificate.

## Repeating the command

The obvious design revokes the old key when the order is given. A configuration tool that repeats the order while the spare reboots would
then revoke the spare. So an order ends nothing. The old key is shut out only when a new one is admitted, and an order lapses when the
node is heard again.

The agents shut out by name, not by key: after a restart they have never seen the dead node's key.

A node at rest polls only every 10 s, so the command has to wait up to 13 s to know that it is silent. Refusing at once would have been
simpler, and would have failed for anyone who types the command just after pulling the plug.

## Who tells HQ

At first the spare was to ratify itself, by renewing its certificate. If it died before the link came back, HQ would never learn its
key, nobody could revoke that, and the agents would keep the name for it against every later machine. So the agent reports it.
It sends the spare's signed request and not just the key's hash, or an agent could have HQ revoke any key, a replica's included.

An agent reports a spare once. If it repeated that after a restore of HQ, a join token that had been revoked in the ordinary way since
would make HQ revoke a healthy node.

## One key, one name

A machine saves its key before it asks for a certificate, so that it can ask again if it misses the answer. A service that ran once
while a disk image was built thus left one key on every node. The key's name is now saved beside it, and a machine under another name makes a
new one. HQ's refusal alone would have been safe, but would have left every node but one waiting for a person.
