# A plant counts its machines by their certificates

## The problem

TLS checks a machine's role and plant, and not its name. A node filed each answer under the place of its address in `agents`, and took that list for all agents. With two names that led to one agent,
or a file that listed one of two, a node that had missed a rollback gave 150 of 150 verdicts unmarked after a power cut.

## Options

| Option | Verdict |
|---|---|
| Refuse the handshake unless the first address shows `site/1`, and the second `site/2` | One line, but a node whose list is in the other order would lose both agents at its upgrade. So would one whose only working address has failed over. Neither would get a rollback |
| **Take any agent's answer, and count names** | Built. `Plan.AllAgents` is the one rule: no address is silent, no name comes twice, and none of [the plan's](listing-the-agents.md) is missing |

The list's length still counts, since a node's plan may be older than the second agent.

## The same cause elsewhere

Found by reading every call within a plant.

| Where | What one machine at two addresses did |
|---|---|
| A node's journal | Records and kept labels counted as being at every agent. With a list in the other order, one agent's flush shipped to the other |
| Line mates that are free | One counted as two, or stood in for another's scores and frame sizes. A node could reach itself |
| An agent's marks and images on its nodes | A node counted as having answered |
| A label's second copy | It could land on a node in maintenance, which may never return |
| `plant queue`, `plant records` | One agent's partial answer passed for the whole |

Turns, boots, flushes at the agent and changeovers already went by the name in the answer. An agent already refused its own certificate.

A node that hears one agent twice dials again every 20 s, or its open connection would outlast the mending of the name. `doctor` asks an agent how many the plant has.

## Names that lead nowhere

- **A wrong answer replaced the saved addresses.** After a router had answered every name with its own address, no rollback reached the nodes. A machine now also keeps the address of the last good handshake.
  It comes second, since after a real move the old address may belong to another machine of the plant, which would pass the handshake. An address that takes a connection and fails the handshake goes last for a minute.
- **A step of connecting had 5 s.** That is what a resolver gives its first name server, and less than Go gives a name's first address. A lookup now gets 21 s, and addresses are tried 300 ms apart.
  My first version called `LookupHost` with the caller's context. That reports no lookup to a trace, and does report each connection to a name server.

## Cost

A node whose file lists one agent of two now marks its verdicts after a boot without HQ, until it has heard all other nodes. With no name server at all, a command fails after about 20 s, where it took 5.

## What a tester found

- **A router with two addresses, which took connections at both, still stopped every rollback.** Only a name's last failed handshake was remembered, so the two took turns ahead of the address that had worked. Each failure is now remembered.
- A router with one address cost no rollback more than 4 s, whether it closed its connections or kept them in silence.
- A node whose two names led to one agent marked all its verdicts. It stopped 20 s after the name was mended, with no restart.
- If `listen` named a host, and the wrong answer was a loopback address, the machine opened its port there. To prefer the address that has worked would ignore a real move between two of the machine's addresses, so only loopback addresses go last. The cost: a name that is moved to loopback on purpose keeps its old address, and `localhost` is the way to say that.
- The test of SIGHUP fails without its fix.
