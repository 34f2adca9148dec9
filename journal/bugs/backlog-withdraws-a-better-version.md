# A plant that returned with a backlog withdrew a better version

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** In a test of HQ's rules, a version that was 0.9 points worse in one plant and 1.4 better in two was withdrawn when that plant came back after
six hours.

**Cause.** The detector forgets old gains, so that a good past cannot hide a change. It then got one plant's six hours as one step.

**Fix.** For each plant, the fleet's detector keeps its own and the fleet's excess loss as of its last news, also across leaders. After ten minutes or more, the
backlog's excess is excused as far as the others had a surplus meanwhile.

**Test.** `TestABacklogIsJudgedWithTheOtherPlantsHours`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** Where labs send files hours apart, a fleet-wide fall can be proven one file later. Classes have no such allowance, since a plant's limit for a class
is the fleet's.

**Tried and dropped.** Two ways were dropped on paper. Asking that a proof also hold on all totals since the plant was last heard lets ten labels from a plant
that was idle for a week block a real rollback. Without the ten minutes, ordinary noise between two batches excuses most of a small loss.
