# An agent that started alone deleted no image

**Found by.** A model that tested the clients, on real processes.

**How it showed.** After a power cut one agent came back, and the plant went on labelling. With an `agent_space` of 16 MiB it kept 76 MiB of images. After `collect: false` it listed none, and still had all 160 on its disk.

**Cause.** An agent deleted nothing until it had heard the other, since a damaged or old catalog makes needed images look unused. It went on collecting meanwhile.

**Fix.** Only the images that no reference had at the start wait for the other agent. One whose reference has gone since is deleted as usual.

**Test.** `TestAnAgentThatStartsAloneDeletesTheImagesOfReferencesThatGo`, which failed first. `TestNoDiskGivesASetUntilTheOtherAgentIsHeard` still holds that a damaged catalog costs no image. The tester's script passes.

**Left.** An image whose reference went, or had yet to be saved, in the last second before a crash stays until the other agent is heard. The disk cannot tell it from one whose entry is lost, which may be a master's only copy.
