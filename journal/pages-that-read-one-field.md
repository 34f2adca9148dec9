# Pages that read one field too few

A model that used the pages in a browser found nine untrue statements. In most, the page drew a conclusion from one field where the product goes by two.

| The page said | It read | It now also reads |
|---|---|---|
| "There is nothing to do", of a node that marks every verdict | The node's cause | Its impairments, as `plant start-node` does |
| "Will stay on" the withdrawn version of a product that is not loaded | That no good version is left | Whether any node has it loaded |
| Two products "in use" after a change | The five minutes for which a name keeps its slot | Whether parts come now |
| That a held version judges on a line without that model | That the line has no fallback | The line's standing |
| A green "in use" under an alarm | The track's state | The line's alarms |
| A good version's mark on a node that serves a candidate | The name that most needs attention | Every name |
| Nothing of a hold after a cancel, and then a new date | The holds that keep a version from a line now | The alarms that nobody has lifted |
| "Waits for HQ to confirm its plan" | That there is no lease | Why there is none |
| "Its soak of 0ms" | The current wave, before the first | The first wave |

## Choices

- **The product that runs.** Greying a name only while another has parts would leave both green when the belt stops after a change. So each name says for itself whether it has parts. A line with under one part in ten seconds now alternates between the two.
- **The wait for another line's hold** is a new cause, which HQ gives to the node. An agent of release 5 drops causes that it does not know, and the gate tells a line that is kept back from one that is off by that cause. So HQ gives it only where all agents that it has heard are at level 1. Rewording the old cause at HQ alone would have left the plant's own pages wrong.
- **A hold's date** had been moved to the start of the new rollout on purpose, so that its labels get a day before a person is called. That clock stays, and is no longer the one shown.

A node's mark still shows a shadow only under the name that most needs attention, since the status has no other's second opinion.
