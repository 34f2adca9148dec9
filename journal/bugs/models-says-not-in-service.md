# Models said "not in service" of a version that judged parts

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** A plant that was cut off when a rollout was cancelled went on judging with it.

**Cause.** The page worded the plan as a fact about nodes.

**Fix.** It says "published", as the command does.

**Test.** The end of `TestControlRoomResumesOnlyThePauseThatItShowedAndGivesHQsAnswer`. Only the tester's script has shown it failing.

**Cost.** None.
