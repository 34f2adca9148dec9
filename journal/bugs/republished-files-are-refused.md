# Files that came back after a false alarm were refused once they had been deleted and published again

**Found by.** Testers of the core and of the operator's tools, each a model that had written none of the code.

**How it showed.** `rollout start` advised `publish --from`, which answered that the version was published already.

**Cause.** Publishing a deleted version again dropped its `From`. A version that HQ learns from a plan never had one.

**Fix.** `From` is kept, and `publish --from` sets it on a version that lacks it.

**Test.** `TestFilesThatCameBackAfterAFalseAlarmStayBack`, which failed first.
