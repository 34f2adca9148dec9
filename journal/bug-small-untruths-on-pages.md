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
