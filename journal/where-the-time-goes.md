# Where the time goes at full size

## The question

In a rollout and a rollback of release 5 on 3,000 nodes, when have half, 90% and all of the machines ended each phase, and what were they doing until then?
One machine cannot say: 3,000 nodes and their cameras keep about 30 cores busy at rest. On four cores for a plant, [earlier runs](the-gate-at-full-size.md) measured mostly the queue for a core.
So the smallest cluster that answers it has eight cores for each of 24 plants, three machines for HQ and one for the operator.

## A second question

On those machines the last nodes were always on the ones whose cores were stolen, and a large model kept the shared cores busy. Real nodes share none.
What do the phases look like when each node has a machine, and the model has 600 MB? Plants do not depend on each other, so one plant of 125 one-core machines answers it.
