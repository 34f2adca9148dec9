# The first of two people read "Nothing was changed"

**Found by.** A model that read the code. Another showed it in a browser.

**How it showed.** Under `two_people`, the first person to waive the gate of CI's rollout got a page with that title. HQ had noted the request, and one other person's click then waived the gate.

**Cause.** HQ answers such a request with a refusal, so that no script takes it for done. The pages gave every refusal one title.

**Fix.** The page says "Your request is noted".

**Test.** `TestEveryPageThatSteersOrShowsAHeldVersionNamesItsHold` failed first.

**Cost.** None.
