# `rollback --wait` exited 0 without a plant that an old HQ took for unbuilt

**Found by.** A reader of the manual and the journal, and a tester who ran what it listed, a model that had written none of the code.

**How it showed.** HQ's machines were put back to images from before a plant was built, while that plant was cut off. The wait passed it over, and it
went on judging with the version.

**Cause.** Enrolling raises no epoch, so no other plant's plan shows that HQ has lost anything.

**Fix.** A node that has not enrolled is passed over only if its plant has the rollback's epoch, or never had a join token for nodes. Making that
token does raise the epoch.

**Test.** `rollback_forgotten_enrolment.txtar`, which failed first.

**Cost.** A plant that has its token and is not built yet holds the wait, until its nodes are put in maintenance. The wait says so.
