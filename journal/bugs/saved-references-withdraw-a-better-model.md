# Saved references that were added again withdrew a better model

**Found by** a tester, a model, with the manual's backup and no fault.

**How it showed.** A line had collected 909 catches of v1 (90% recall). They were saved and added again. v2 (92%) was withdrawn within seconds: 30 lost, none gained.

**Cause.** Two. The import kept `CaughtBy`, but `Trial.origin`, the thinning of runs and the allowance for wrong labels all went by `Origin`. And a saved folder
did not say which files were live parts, so after the loss of both disks nothing could tell.

**Fix.** `Origin` now decides only who may delete a reference, and `Reference.Live` how it counts. `--save` writes a live part's facts into its file's name, and the
importer reads them. A list beside the files would not reach the agent from a subfolder, a browser or curl. Restoring parts as `collected` would let rotation delete
an acknowledged import. A restored part is scored by both versions, since names can differ between clusters.

**Tests.** `TestASavedPartThatIsAddedAgainStaysWhatAVersionCaught`, `TestASavedPartThatIsAddedAgainIsNoMasterImage`, `TestASavedFolderSaysWhichVersionChoseEachPart`,
`TestAMasterImageStaysOneWhenItIsSavedAsAMissAndAddedAgain`.

**Cost.** Saved files have longer names, and the listing has `false_rejects`. The catalog's format is unchanged. A picture that the line had collected before a person
imported it counts as a catch, whatever its name.

**Open.** An agent of release 2 takes restored parts for master images, as a tester showed on processes. Nothing was tried.
`TestAnAgentOfRelease2TakesNoRestoredPartForAMasterImage` is expected to fail. It applies release 2's rule to what the other agent is sent, and runs no old program.

**Not fixable.** A folder that release 2 saved says nothing of origin. On a line that no longer has those parts they are master images. The manual says to leave them out.
`TestAPartThatRelease2SavedIsNoMasterImageOnALineThatHasLostIt` shows it.
