# A skip, or an upgrade of one plant's agents, withdrew a good model

**Found by.** A tester of these fixes, a model that had written none of the code.

**How it showed.** Skipping a small plant or line, or a few second looks there, withdrew a better model everywhere. So did upgrading one plant's agents, seen once.

**Cause.** Each makes a plant's allowance for wrong labels fall, and HQ's detector took the fall for evidence. Leaving skipped scopes out, and the lower cap with second looks,
had made such falls common and large.

**Fix.** A fall gives back no more than the losses that go with it, plant by plant. A limit on the fleet's sum alone let one plant's fall cancel the others' allowances.

**Test.** `TestOnePlantsFallingAllowanceCancelsNoOthers`, which failed first.

**Cost.** Each rise of an allowance is charged and few are refunded, so HQ proves a loss a little later. On the bench the timed stops moved by at most half a minute. Classes have only the limit on the sum.
