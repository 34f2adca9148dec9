# A machine is its key

## The problem

A plant's 150 nodes must get certificates without anyone carrying keys around, though none of them can reach HQ. Machines die and
are replaced under the same name. A plant can be cut off for longer than its certificates last. And the node token ends up in 150
configuration files, so it has to be treated as leaked.

## What we chose

HQ's log records which key holds each name. One signed request serves for enrolment and renewal: a new key needs a join token, and
a recorded key needs nothing. Revocation ends a key, and travels in the plant's plan.

The alternatives below were reasoned about and not built, so they have no measurements.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who signs a node's certificate | HQ, with the agent passing the request on | An intermediate CA in each agent works during a cut, but two agents could give one name twice, and a stolen agent could make nodes |
| How plants know who is trusted | A list of revoked keys in the plan | A list of trusted keys makes each enrolment a new epoch, and delays a node until the plan has arrived |
| Who may take a name that is held | Nobody, until an admin revokes the holder | "Whoever asks while the holder is silent" lets a leaked token take over during any cut or reboot |
| Which token may take a freed name | One made after the revocation | With any valid token, the revoked machine could come back with a new key from its own file |
| Renewal | The same key, proved by the request's signature | A new key under the old certificate needs a second way in after expiry, and a lost answer leaves two keys for one name |
| Where a rotated plan key is kept | Derived from the CA's key and a counter in the log | A random key must be in the log and in backups, encrypted under something in the same identity folder, and a restore from before the rotation would lose it |
| Who endorses a new plan key | The old key and the CA | With the old key alone, its thief can name a successor first, and lock HQ out |
| Where machines keep keys and revocations | The identity folder | In the data folder, a wiped disk would bring them back |

The price of renewing by key is that expiry ends nothing: a stolen machine stays trusted until it is revoked. Inside a plant that was
already so, since dates are ignored there to keep the lines running. The price of deriving plan keys is that rotation does not help
once the CA's key is stolen; the two lie in one folder, so little is lost.

A replica cannot be revoked for the same reason: its thief can certify a new key. Two remedies were weighed and not built. With the root key
offline and an intermediate on each replica, the operator must guard and fetch one more secret, and plan keys and the first admin token
must be replaced too. A new CA announced in a plan can be announced by the thief first. So the manual gives a move to a new cluster, which
needs no trust in the old one, and a test follows it. Machines move with empty data folders, because counts are keyed by epochs, which start again.

The proof of succession follows the signature of every plan. A machine checks it only when it is longer than the one it knows, so a
rollback stays one signature check.

## Cost

The leader commits up to 50 applicants in one entry, with no new epoch. `go test ./internal/hq -run TestThousands -v` enrols 3,000
nodes against three replicas in one process, 200 at a time, without the nodes' own disks and handshakes. On a 32-core machine under
other load, three runs took 1.3 to 1.4 s and left 67 or 68 entries in the history. A lab of 300 node processes came up in 2.2 s,
in one run, with nine entries for enrolment.

## What went wrong on the way

- Nodes' certificates first named no host, so that a node could not pass for HQ in a browser. Prometheus then could not verify a
  node. They now all name one host that resolves nowhere.
- The first install page ran `kestrel doctor` straight after starting a node. Followed by a script, it failed on an agent that was
  still enrolling. The page now turns to the doctor only when a machine is missing.
