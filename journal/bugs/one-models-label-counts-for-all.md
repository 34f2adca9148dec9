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

## Three more, on a second round

| How it showed | Fix | Test |
|---|---|---|
| Once a line listed no models again, "good for `top`" on an earlier part counted for `bore` too | The name is dropped only if the part has no verdict of that model, or only the default one's | `TestALabelKeepsItsModelAfterTheLineHasCeasedToListAny` |
| A file corrected a part to good, and then `top`'s view to a crack. The row with a new class is sent first, so the good one replaced it | All rows of such a part go first | `TestAPartsCorrectionsAreSentInTheOrderOfTheirRows` |
| `bore` rejected 25 defects, each labelled at once. Its records were still on the node, so `top`'s watch counted 25 escapes and raised an alarm | On a line with several models, a finding waits 9 s for a later one to replace it | `TestADefectThatAnotherModelRejectedIsNoEscapeAlthoughItsLabelComesFirst` |

For the last I first had the agent fetch the line's records before it took such a label. Its unit test passed, and the processes showed that the other agent still had the label first.
A node that is cut off for longer is a known issue: the watch takes no count back.
