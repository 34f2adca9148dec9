# The report on a rollback, and a release from the browser

## The problem

A customer's corrective-action report asks how many parts a bad version passed, and where. HQ knew neither: it had counts only for parts that bore on a
comparison, and only while a rollout ran. Someone had to run two traces in each of 24 plants and count their rows.

## Where the counts come from

| Option | Why, or why not |
|---|---|
| The gate's tallies | They lack every line without a second opinion after promotion, which is just where all passes are suspect |
| HQ asks the agents to run a trace | HQ sends no commands, a cut plant could not answer, and a week of a plant is some 600 million records to read. It would also miss what had expired before the withdrawal |
| **Agents count each version's passes as blocks come in, and send them once it is withdrawn** | Built. It costs a few additions a record |

Whether a pass is suspect can change later, when the version that agreed with it is withdrawn too. So an agent counts agreements by the other version, and subtracts when it reports.
A test compares the report with both traces, after restarting the agents and killing the leader.

Counts round up, unlike all others that leave a plant: a report must never show fewer suspect parts than there are. We wanted each line's first and last verdict,
but those are the times of two parts. The plant sends their distance in minutes and the lowest epoch, and HQ gives that epoch's time as "no earlier than".

HQ keeps each line's highest figures, since either agent may lack records. A plant with nothing to report sends an empty list, because otherwise a plant that
only ran the version in shadow would look the same as one that is cut off.

## Saying what is missing

The first report stated its counts as if they were whole, and left gaps to each plant's trace. Yet a node that dies with the bad version is just the case in which
someone reads it. An agent now runs the trace's own account of gaps, without the scan, and says of each line whether it is whole. The flag is "whole" and not "has gaps",
so silence reads as incomplete, and HQ can keep it once either agent has said it. For that the agent lists every line, also those without a verdict: a line whose only node
never shipped a record would otherwise look like one that never ran the version. HQ drops the lines that the version never reached, which the plant cannot know.

A person's rollback had no evidence, since the leader drops a rollout's counts when it ends. A second entry after the rollback would have doubled the history, and asking the
tracker would have made the rollback wait for its lock. The tracker publishes its latest evidence at each step, and the rollback takes that along.
A plant's own proof travels with its counts and not in its decision: decisions are compared for equality, and the two agents' figures can differ by a label.

## Forms that cannot drift from what was read

- The start page has the file and the button in one form, with the hash of the file whose plan is shown. An edited file leads back to its plan. With two forms,
  an edit that was not planned would have been dropped silently, and the old file started.
- The version to return to is a link and not a list box. With a list box, one could choose it and confirm under the outlook of a plain rollback.
- `rollout advance` waives whichever wave is under way. The page checks the wave that it names, and sends the epoch that it read just before, since every wave begins with a new one.
- The first list of ways out had a row for each silent node. With 3,000 nodes, a plant that was cut off filled it with 40 rows, none of which would have helped. A silent plant is now one row.

## The charts

A period is a level with a band, and not a point on a line: a line would join the periods on both sides of a gap, and no labels must not look like steady recall.
The axis holds every value but only the narrower half of the intervals, or one period with two labels would flatten the rest. The rollout and the time
after it have a chart each, since an hour would vanish beside a week.
