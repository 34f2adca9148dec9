# Every verdict of a line's slower camera was marked

**Found by.** A model that tried the fixes to lines and models, and had written none of them.

**How it showed.** Two cameras with different sizes each fed their own node. The slower one's verdicts were all marked after 5 s, also after an acceptance.

**Cause.** An earlier fix let a node that had seen few frames take its peer's sizes in the place of its own. That was meant for a node that comes during a fault.

**Fix.** Nodes that learn within ten minutes of each other pool their sizes. One that comes with an empty disk to peers that have already learned still takes theirs.

**Test.** `TestNodesThatLearnTogetherKnowEachOthersCameras`.

**Cost.** A region that is lost in those ten minutes, at a node that is still learning, became usual on the line, [until a later fix](standby-learns-a-lost-region.md) replaced the ten minutes.
