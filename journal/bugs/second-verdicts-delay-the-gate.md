# Second verdicts delay the gate by a minute

**Found by.** A model that read the manual, the journal and the tests' history, and had written none of the code.

**How it shows.** If over a tenth of a line's parts are judged twice, a minute's labels count only once it has ended.

**Cause.** A record has no sign of its camera or frame. So a minute in which a fifth of the parts have two verdicts looks like one in which a second camera's records are late.

**Fix.** None yet. To count such labels early [withdrew a good model](missing-views-withdraw-a-good-model.md). On paper, closing a minute once all nodes are nearly up to date leaves seconds in which that can happen again.
An exact fix keeps each label back until all nodes have reported past its arrival. The watch keeps its counts by the minute, so that changes what it stores. It is untried, and would gain up to a minute, only where labels come within a minute of their parts.

**Test.** `TestSecondVerdictsDelayNoLabels`, which is marked as expected to fail.
