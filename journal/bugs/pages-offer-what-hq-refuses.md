# The pages offered Excuse and Skip where HQ refuses them

**Found by.** A tester of the pages, a model.

**How it showed.** A wave had one line, and one of its nodes was dead. The node's row offered "Skip line", its page asked for a reason, and only then did HQ say that this would leave
no required node. Under `two_people` the rollout's starter was led through Excuse, Skip, Waive, Approve and Resume in the same way. Nothing wrong was ever saved.

**Cause.** The pages offered every way out for every blocker, and first asked HQ when the form was sent.

**Fix.** The replica decides the very command against its own state, as the visitor, and commits nothing. A refusal stands in place of the row's button and of the form. The pages have
no rule of their own for it. Pause and Cancel are not asked about, so that nothing new stands before stopping a rollout. The general buttons under the list stay, since they name no place yet.

**Test.** `TestControlRoomOffersNoWayOutThatHQRefuses`, in Chromium, which failed first at each of its checks.

**Cost.** Each row costs a decision to skip, for each operator who watches and at each update: 1 ms with 3,000 nodes and 22 ms with 30,000, outside the leader's lock.
While the leader runs release 2, a page goes by the rules of its own replica, which may be stricter.
A page has 300 rows at most. A row does not foresee what a colleague does after it was drawn, so the form can still be refused.

**A test that expected the button.** The whole suite then failed in `TestPeopleSignOnThroughTheCompanysProvider`, where a rollout's starter pressed Approve to be refused. It now expects the refusal on her page, and has her send the form that the other person got, which must be refused too.
