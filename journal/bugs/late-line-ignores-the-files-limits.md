# A late line took a version that rejected every part

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A line was off shift until the promotion. Labels that showed 100% false rejects lifted its hold, and v2 rejected 2,322 of 2,322 good parts.

**Cause.** The lift tested only recall, and the other limits ended with the rollout.

**Fix.** A release keeps its file's `Limits`. No hold that is about more than recall is lifted while the labels speak against them. For its first six hours on a late line, the version is held if labels prove it outside them, or if it rejects 2% more of all parts. A rise that a person has accepted stays accepted.

**Test.** `TestALateLineMustMeetTheLimitsOfTheFile` and `TestALateOfferHasTheLimitsOfItsFile`.

**Cost.** A field in the plan for each release whose limits are not the defaults. Release 4 recorded none, so a line that takes one of its versions late has the defaults, and may need a lift.
