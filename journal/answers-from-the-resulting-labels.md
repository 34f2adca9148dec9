# A label's answer is read off the labels that result

## The problem

Two answers said "saved" for a defect that counted for no model: [a second look at the whole part](bugs/second-look-at-the-whole-part-counts-for-nothing.md), and [a defect that came before the second model's verdict](bugs/defect-of-no-model-is-saved-in-silence.md).
The answer had its own short copy of the rule by which models share a part's labels, and that copy left out second looks.

## Options

| Option | Outcome |
|---|---|
| Count a second look for the model that owns its class | Weighed. Stored indexes have counted such parts by the old rule, and would take out what they never put in. An agent of release 5 would count otherwise |
| Add second looks to the answer's copy of the rule | Weighed. Whether one counts depends on each model's own labels, so the copy would be the rule again |
| **Add the label to a copy of the part, and look for it in each model's share** | Built. It also names a second look on a part whose first label counts for no model |

A verdict that is still to come is in no state. We had called that case impossible, because the answer is true when it is given. But the agent knows that the line lists several models, and that a part can gain a verdict for ten minutes, or while a node is silent.
So it names the label then too, and the sentence became "count for no model *if* several judge the part".

## The cost

A line that changes between products lists several models, and only one judges each part. A defect without a model or class gets the remark there too, if it comes within ten minutes or before its record. Naming the model ends that.
