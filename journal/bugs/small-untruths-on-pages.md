# Small things on the pages that were untrue

**Found by.** Two testers of the pages, both models that had written none of the code.

**How it showed.** A wave "goes to: everywhere" although plants were excepted or skipped. An approved wave still read "on approval". Lines in shadow
"will fall back" to the version that they served. The chooser knew no version in service while all nodes were held on a withdrawn one. A node's page
stayed "pending" with no date, and a frozen agent's banner took 15 s on a page that is not live. The gallery named the wrong version as the one that
caught the defects.

**Cause.** The views lacked the facts, or the words were fixed.

**Fix.** The rollout's view has `except` and each wave's `approved`, and the preview `shadow_lines`. The rest is wording, and the watchdog that live
pages had.

**Test.** `TestControlRoomNamesWhatARolloutLeavesOutAndWhatIsApproved` and the end of `TestControlRoomOfAPlantWithdrawsItsOnlyVersion`, written with
the fixes. The date, the banner's delay and the gallery's words have no test.

**Cost.** None.

**The rest of the list.** The legend counted a pending, refused or shadowing node under its version and again under its state; a key now names both, and counts the node once
(`TestTheLegendCountsEachNodeOnce`). With a plant cut off in a rollback, Fleet said only that nodes need attention, and the plant's card had no version
(`TestControlRoomSaysFirstThatACutOffPlantMayStillRunAWithdrawnVersion`). Excuse and Skip promised an effect on a plant that does not exist, and took a blank reason
(`TestControlRoomRefusesAnUnknownPlaceBeforeItAsksForAReason`). A part's page did not say that its version was withdrawn, or that a label was for another line
(`TestControlRoomSaysOfAPartThatItsVersionIsWithdrawnAndALabelIsForAnotherLine`). These four tests failed first. The queue now names the result that it saved. Three changes of wording have no test: a cut lasts
"at least" so long, a report's proof has the counts of its moment, and `references missed` no longer calls the other version the one before.

Left as they are, since they say nothing untrue: the axis of "Over time" is that of its whole periods, an approval of one's own rollout is refused only when it is sent, and
going back in the queue shows the next part, under its own id.

**Checked again,** by a model, in a browser. These were right and had no test, and now have one: the banner of a frozen agent on a page that is not live
(`TestControlRoomSaysOnAPageThatIsNotLiveThatItsAgentIsFrozen`), a label file that saves nothing (`TestControlRoomGivesOneAnswerToALabelFileThatSavesNothing`), and a node's date, Cancel with a skipped plant and a
form without a majority (`TestControlRoomDatesWhatItDoesNotUpdate`). An agent that was thawed after some 17 s did not say "No node serves" in its first 50 pages, in one trial.
