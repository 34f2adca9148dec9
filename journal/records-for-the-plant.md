# A feed, an export and a backup

## The problem

A plant's own systems could get only one version's passes. Nothing kept records beyond the retention. A backup meant stopping an agent and copying a folder by hand, and lacked the references and mappings.

## The feed's cursor

Each agent stores records in its own order, so a position means nothing at the other.

| Option | Verdict |
|---|---|
| One agent's position | A failover repeats up to 90 days |
| A time | Misses a node's backlog, and trusts clocks |
| The last block of each node's boot | Exact, but kilobytes long, and it grows with every restart |
| Read both agents, with a position for each | Every record comes twice |
| **A position for each, of which the serving agent moves both** | Chosen |

An agent already knows how far it has pulled the other's log. A follower that has reached its end has had all of that, so the cursor may move on there too. This does not hold if the
follower has just passed damage, and a test covers that. Only the chosen way was built.

In a lab of three nodes, we killed each agent, then both, froze one, and killed the follower once. It got all 2,018 records that an export had, in 2,375 lines.
A cursor has a checksum, since one that a script cuts short could skip records. A position from outside could also lie within an entry, which first looked like damage to the log.

A model that had written none of the code then found two silent losses, on real processes:

- **An agent with a full disk still answers.** The follower stayed with it, and got 10,407 of 15,000 records. An agent that cannot copy the other now says so, and the command then reads both.
  It got all, in 15,512 lines. Refusing the call instead would have ended the feed whenever one agent is dead.
- **A restore puts files before a cursor.** The feed gave 7,000 of 28,000 restored records. A place now has the name of the agent's history, which a restore changes. The index's name would have repeated everything after each rebuild.

## The export

It is a trace that selects every verdict, so it has both agents' records, no repeats, and the gaps, with no new call. Converting sealed files one by one would have had none of those.
DuckDB 1.5.1 read the lab's file with the right types. The command's single core bounds its speed.

## The backup

We first meant to hard-link all files at one moment. But links keep expired files' room, and an agent that is short of room would then delete record after record without gaining any.
So the agent opens one file at a time, and the history goes after the records, so that it names whatever expired meanwhile.

A folder that is brought up to date would save copying 500 GB each night. It would also have to delete files, and a run against an emptied plant would destroy the only backup. We chose a tar that replaces nothing.

A restore runs on a stopped agent's own folder. One through the API would let a token write records and history, which otherwise only a plant's machines can.
