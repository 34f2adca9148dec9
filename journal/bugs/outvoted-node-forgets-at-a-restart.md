# An outvoted node stopped marking after a restart

**Found by.** A tester of the clients, a model that had written none of the code.

**How it showed.** A node's runner halved every score. After a power cut its peer stayed off, and it passed 50 of 50 defects unmarked.

**Cause.** It had its peers' scores only in memory.

**Fix.** It saves them whenever they change. The first fix put them in the data folder, so an empty disk still ended the marks. They are now in the identity folder. A further tester, a model, restarted the agents too. The node then had no address for its peer, and dropped that one's scores. It now goes by the fleet file.

**Test.** `TestAMatesScoresStillCountAfterARestart` and `TestAnOutvotedNodeStillMarksOnAnEmptyDiskBesideADeadMate`.

**Cost.** A new file, `peer-scores.json`, and a write of it after each peer's load. A node that loses its identity too must be enrolled anew, and knows only the peers that answer. Nothing shows that it is the same machine. To mark every new node's verdicts until a peer answers would mark each replacement on a dead line, and the manual promises only a comparison with peers that it has heard.
