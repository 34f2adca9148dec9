# Forms threw away HQ's answer

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** "Roll back v6 to v9" ended green with the lines on v1, and a second Approve or Waive was dropped with its reason, unsaid.

**Cause.** The handlers discarded the result.

**Fix.** A rollback's page shows its entry in the history. A result that changed nothing gets "Nothing was changed" and HQ's summary. A double click
has one request id, and so still gets the first answer.

**Test.** `TestControlRoomResumesOnlyThePauseThatItShowedAndGivesHQsAnswer`. Before the fix it stopped at its first part, so only the tester's script
has shown this part failing.

**Cost.** None.
