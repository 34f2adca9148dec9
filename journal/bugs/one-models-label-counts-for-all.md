# One model's label counted for all of a line's models

**Found by.** A model that had written none of the code, on real processes. Each fault has one cause: an empty name meant both "no model was named" and something else, the whole part or the default model.

| How it showed | Fix | Test |
|---|---|---|
| With one agent down, the other took ten labels "good for `top`" and lost its disk. Five second copies were on another line's nodes of release 3, and came back as good parts. Five true rejects of `bore` became good references | Such entries go to a path that release 3 lacks. Asking only the nodes of lines that list models would have refused labels that others could hold | `TestNoNodeOfRelease3HoldsALabelThatItWouldGiveToEveryModel` |
| A file had the model under `camera` or `station`, or a column of results for each model. Its good rows counted for every model, with exit status 0 | A column that holds a model's name is asked about. A column of results that has a model's name is that model's | `TestOneModelsResultIsNeverTakenForTheWholePartsUnasked` |
| After a model left the fleet file, the only command offered for a file with its rows dropped the column of models | A queue or a named column passes the name to the agent, which knows who judged the part | The same |
| On a line that lists `inspect` and others, `references list --line l01 --save` saved no image of the others and exited 0, and `add` put theirs into `inspect`'s set | The line's name alone is refused there, and the track is shown as `l01@inspect`. The catalog's names are unchanged | `TestALinesNameAloneMeansNoneOfItsSeveralModels` |

The first test showed a further fault. When no machine took the second copy, the sender got the last one's own status, here 404, and not the 503 that tells it to send again.

`plant tune` on a new agent whose mate was down counted no labelled part, named no gap and exited 0. It now names the gap `uncopied` (`TestAThresholdsTrialSaysThatANewAgentMayLackLabels`), and exits 3 with any gap.
