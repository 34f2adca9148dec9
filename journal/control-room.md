# The control room is a client of the API, and polls

## The problem

A shift lead needs the fleet at a glance and a rollback button. A web front end easily becomes a second copy of the roles, the rules
and the wording. It can also hurt the leader, which works out each view under the lock that plants' reports need.

Only the chosen design was built. The options below were weighed and not measured.

## Choices

**Pages call the REST API in their own process** (`wire.Loopback`), with the visitor's token. Calling the tracker directly would save
encoding the status as JSON, but would need its own forwarding to the leader, its own roles and its own handling of a lost majority.
The API gained two calls: `caller`, and the preview of a rollback. The phrases that the command line already had moved to `internal/words`.

**Polling, and no event stream.** Each poll checks the token, so revocation needs no code. A frozen server is a poll that takes too long,
so there is no heartbeat. The price is a read barrier for each viewer each second.

**One view for all viewers.** A replica keeps each view for most of a polling interval, or ten times as long as it took to make, up to 2 s.
A committed change ends it at once, so nobody sees a page from before their own click. `singleflight` did not fit: it would hand one
visitor's refusal, such as a revoked token, to everyone who waited with them.

**A plant is one SVG with a path for each kind of mark**, and the browser names by hash the plants that it holds. So 30,000 nodes are 240
small pictures, and an update carries only those that changed. The price is that a single node has no tooltip on the fleet page.

**The link holds a one-time ticket.** A token in a URL's fragment stays out of server logs, but a script cannot be sure to remove it
from the browser's history. A spent ticket is worthless there.

**The cookie holds the token under seal.** Server-side sessions would have to be replicated, or would sign everyone out when a replica restarts,
which is when they are watching. At first the cookie held the bare token, which gave any other service on the host a lasting key to the API.
It is now encrypted with its expiry, under a key derived from one that the machine already has.

**A sign-out is stored, and a sign-in is not.** At first signing out only removed the browser's cookie, and a copy worked for 12 hours. HQ now
puts the ended session in its log, so a replica that was down learns of it too; an agent keeps a file. Storing sign-ins instead would lock people
out of the page that says why HQ has no majority. A counter for each token would be smaller, but one person would sign out a whole shift's
screens. Each token keeps its 32 latest ended sessions, and any older one counts as ended, so a viewer cannot grow HQ's state.

## What the screenshots changed

- *Approve* was the loudest thing on a page with a silent plant. It is now prominent only when no node blocks the wave.
- The plot took the eight lowest recalls, which were all single lines, and hid every plant. It now shows strata first.
- Ages in milliseconds changed at every update. Reports' ages are now whole seconds.
- Line `l01` read as `I01`.
- A wave whose soak had been waived still showed an hour to go. That was a fault in the view itself, and so in `rollout explain` too.
- A page opened while HQ had no majority said "Live".

## Measured twice

The first run of the benchmark, at a load average of 300 to 550, drew the page in a median of 355 ms at 3,000 nodes and 443 ms at 30,000
(worst 615). It acknowledged rollbacks in 7 and 13 ms unwatched, and in 4 and 12 ms with 20 viewers. The second run, below, has the
watched ones 2 ms slower, so any cost of viewers is within this machine's noise. The benchmark times the acknowledgement, and not the nodes'
confirmations, which simulated plants cannot show.

## The second run

```
go test ./e2e -run '^$' -bench ControlRoom -benchtime 7x
```

The benchmark feeds three real replicas with simulated reports during a rollout, and drives headless Chromium over loopback.
These figures are from a 32-core AMD EPYC that other work kept overloaded (load average about 200).

| Median (worst) | 3,000 nodes | 30,000 nodes |
|---|---|---|
| Fleet page loaded and drawn, with no view cached at HQ; 7 loads | 112 ms (159) | 430 ms (497) |
| The page | 61 kB | 498 kB |
| An update in which no plant has changed | 4 kB | 15 kB |
| Longest frame in 5 s of such updates | 20 ms | 26 ms |
| HQ acknowledges a rollback, with nobody watching; 15 rollbacks | 3 ms (9) | 7 ms (45) |
| The same, while 20 viewers each fetch the whole page every second | 5 ms (14) | 9 ms (28) |
