# A rollout that was cancelled and started again crossed the link again

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** Two copies of the model crossed the link.

**Cause.** An agent deleted a version 3 s after no line named it. It did the same to one that was only suspended.

**Fix.** It keeps both, unless they are withdrawn or room is short. A cancelled one goes when the next version comes.

**Test.** `TestAnAgentKeepsAModelThatMayComeBack`.

**Cost.** One more model on each agent's disk. An agent that restarts in between forgets it, and then copies it from the other.
