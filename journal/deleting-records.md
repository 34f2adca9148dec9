# When records are deleted

## The problem

Records and labels cannot be made again, and they went on a guess. A minute with the agents' clocks a year ahead deleted fresh ones. A filling
disk deleted them just above the level of the alert, with no word. A withdrawn version's passes went after a week, though a recall takes several. And replacing
both agents in turn lost whatever no node still held.

## Decisions

**Only running time counts.** We first meant to ask the wall clock as well. But running time, summed over restarts, can never exceed the true age, so the wall
clock adds nothing, and a file dated in the future would never go. An agent that is off at weekends keeps records longer, and a rebuilt index starts the count again.
With no clock to distrust, expiry can drop a segment of each log every second. It used to drop one a minute, which a large plant outruns.

**A download never costs a record.** The ledger leaves 2 GiB for the next model, and used to delete records to win that room back while the model arrived.
Candidates now count as part of the room. We rejected the other way, in which records take the whole disk and downloads are refused: a small disk would
then block every rollout, and a rollback to a version that has to be fetched.

**Passes of a withdrawn version move to a log of their own,** as whole blocks, when they would expire. One log for all would be simpler, but releasing a version
would free nothing while an older one was still held. Cutting blocks down to their passes would save little, since nearly all parts pass.

**An agent pulls the other's whole log, and drops what it has by the header.** In the largest plant that is about 250 KB a second of repeats on the LAN. Asking only for
what is missing would mean sending a summary of every boot each second. A new agent takes the held blocks first, and only then the list of what the other has
dropped; in the other order, a trace in between would vouch for passes that had not yet come.

**The history vouches for what has left the log, so it must notice its own losses.** At first a removed hold, or a removed history beside a sound index, gave a
trace that lacked parts and named no gap. The history now lists each hold's files, and without a history the index is rebuilt.

None of the rejected ways was built.
