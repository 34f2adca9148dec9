# An outvoted node stopped marking after a restart

**Found by.** A tester of the clients, a model that had written none of the code.

**How it showed.** A node's runner halved every score. After a power cut its peer stayed off, and it passed 50 of 50 defects unmarked.

**Cause.** It had its peers' scores only in memory.

**Fix.** It saves them whenever they change.

**Test.** `TestAMatesScoresStillCountAfterARestart`.

**Cost.** A new file, `peer-scores.json`, and a write of it after each peer's load. A node on an empty disk still knows only the peers that answer.
