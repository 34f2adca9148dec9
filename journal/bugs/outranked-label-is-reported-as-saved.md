# On a line with two models, a label that counted for nothing was reported as saved

**Found by.** A model that tested the clients, on real processes. Release 4 has it too.

**How it showed.** `top` and `bore` judge each part, and cracks are `top`'s. An inspector called 20 of `top`'s views good. An audit then sent those parts as cracked, with no model, and heard "Labels saved: 20". They counted for neither model, so `top`'s audited recall was 100% where it was 50%, and nobody was told to send a correction.

**Cause.** A label that names a model outranks one for the whole part. `Place` compared the two only if one model had judged the part.

**Fix.** It weighs the label against those of each model that it speaks of, by the rule for any other label. So a good label that meets a model's defect is `contradicted` too, and so is an opposite second look. One that meets a dispute over a model's view is `disputed`. What is stored, and what it counts for, are unchanged.

**Cost.** A label that only some of its models contradict is reported as ignored, and still counts for the others. To report it only if all contradict it would have hidden the escapes of a class that two models share.

**Unchanged.** A model's label that comes after one for the whole part outranks it, and is rightly reported as saved. A label whose record has not come is reported as unmatched, since nothing says yet which models judged the part.

**Tests.** `TestALabelOnTheWholePartIsContradictedByAModelsOppositeOne` and `TestALabelOnTheWholePartMeetsTheDisputeOverAModelsView`, which failed before. The finder's case now gets "Ignored: 20", with the advice to correct.
