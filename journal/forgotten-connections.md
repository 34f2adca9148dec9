# Connections that a firewall has forgotten

## The problem

A rollback travels on long polls that are already open. A firewall that restarts drops their packets without a reset, and new connections work at once.
An agent pinged after 25 s and waited 5 s more, so the next rollback took 29 s. A node gave its poll 13 s.

The target is 5 s, and links with round trips of 4 s must work too. No fixed limit does both.

## The link

| Option | Why or why not |
|---|---|
| Hold each poll for 2 s only | Every replica would serve ten times the requests. Not built |
| Drop all connections when an exchange is late | An exchange is also late during an election, which is just when the polls on the other replicas matter. Not built |
| TCP's keep-alive | A proxy answers the probes itself, whatever lies behind it |
| **HTTP/2 pings after 2 s, and a limit for each connection** | Chosen. Go's own limit for a ping is fixed for the whole client, so the connection's read deadline does the work: 2 s, plus 1.5 s or twice its round trip |

The round trip is that of the connection's first two exchanges of bytes. They belong to the handshakes, so no server holds them back, and one of them crosses
the link even through a proxy. A link that suddenly slows loses its connections once, and the new ones have the longer limit.

## Within a plant

Here the kernel probes, after 2 s, and gives up after 3 s. Pings from the program would wake every node twice a second, and a starved node would
take its agent for gone and add a handshake to the load. The price is that a proxy between nodes and agents, which only the lab has, leaves the old 13 s.

## What we missed at first

With real packet filters (`nft`) on every host, one node of eight took 5.7 s. It had noticed the dead poll in time, but Go's client then gave the new poll an idle
connection from its pool, which the firewall had forgotten too. That cost another 3 s. A stream that times out now closes the client's idle connections.
A test through a proxy could not have shown this.

A node that writes to a dead connection just before the probes would have ended it waits another 3 s, since the kernel then times the write and sends no probe.
That needs a change of its statement in that moment, and we have left it.
