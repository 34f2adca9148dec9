# A standby node took a lost region for usual

**Found by.** A model that tried to break the fixes of frame sizes. Release 4 has it too.

**How it showed.** One node marked all frames of a camera that had lost its region. When it died, its peer marked none of 150.

**Cause.** Those were the peer's first frames, and it could not tell them from a second camera's.

**Fix.** A second camera adds a size to the line, and a lost region replaces one. Peers now say when they last had a usual frame and a doubted one, and a node learns a new size only while their cameras go on. That replaces the ten minutes in which nodes pooled their sizes. The finder's case now marks 150 of 150, and the case of the later camera 0 of 152.
Taking the peer's sizes in the place of a node's own [had marked a second camera for ever](later-camera-is-marked-for-ever.md). Sharing only the doubted sizes was not built: the power cut that resets the camera can keep the peer from seeing any.

**Test.** `TestAStandbyNodeDoubtsALostRegionInItsFirstFrames` and `TestASecondCameraIsLearnedOnceTheFirstSendsAnotherFrame`.

**Cost.** A second camera is marked while a peer is away or the first camera is idle, until its node has learned it once. A node that has had under 100 frames asks its peers each second. A region that is lost within 2 s of the peer's last usual frame, just as that peer dies, still passes.

**What a tester broke.** Another model found two faults in that fix. On a line of three, two later cameras kept each other marked for ever, since each node's doubt stopped the other's learning, and a peer of release 4 counted as away. And one time for all of a peer's sizes hid that one of its two had stopped, so the standby learned the lost region and taught it to that peer.
Now only a peer that has finished learning can object, each size has its own time, and a node that has learned a crop's sizes alone takes no others. `TestTwoLaterCamerasDoNotKeepEachOtherDoubted` and `TestAStandbyDoubtsASizeThatReplacesOneOfItsMatesTwo`.
If two cameras have one size, no size stops, and the standby sees just what it would of a third camera. That stays.
A third tester showed that one stray size at a peer then blocked learning for ever, and that a peer's restart forgot which sizes to await. Nodes now save how common each size was, and await only the common ones. `TestAMatesStrayFrameKeepsNoLaterCameraDoubted`.
That left out a slow camera and the sizes that release 4 had saved, as the same tester showed. `TestASlowCamerasSizeAndThoseOfRelease4AreAwaited`. As in release 4, a later camera of a model that crops is marked while it fails over to the first node.

**Why the 2 s stay.** A node whose first frame comes just after its peer's last sees what a second camera's node sees in plain use. To wait for one more frame at the peer would mark the first parts of every sound second camera.

**An idle node heard up to a minute late.** A node with no frame was not "learning", so it asked once a minute, and took its first frame for usual meanwhile. It also asked at each load, nine times in a rollout.
Asking every second would have left a gap and cost far more. Now the node that has news calls each line mate until that one has answered, and a node calls a line mate whose address is new. Loads cause no calls.
The call of once a minute stays for line mates of release 5, which tell nothing unasked. A node that reaches no line mate still learns alone. `TestAnIdleNodeHearsOfItsLinesFrameSizesAtOnce` and `TestAnIdleNodeHearsOfFrameSizesWhenACutEnds`.
