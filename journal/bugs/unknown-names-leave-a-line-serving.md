# A line with several names showed as serving while every part got 404

**Found by.** A tester of the clients, a model that had written none of the code.

**How it showed.** A station asked for `hubs` in place of `hub`. After 1,600 parts without a verdict, status said `serving`, and MQTT `ok`.

**Cause.** [The earlier fix](unknown-name-over-http-is-not-counted.md) counted such a part only where the line had one name.

**Fix.** Ten in a row count against all of the node's names, until it gives a verdict under any. That missed a wrong name beside a camera that gets verdicts. So from the eleventh such part, with no pause of a minute, the line is also impaired with `unknown_names`.

**Test.** `TestARunOfPartsForNoNameShowsUntilAnyNameIsJudged` and `TestStatusNamesALineWithAWrongNameBesideAWorkingCamera`.

**Cost.** Ten stray requests make an idle line look stalled for five minutes, as with one name. An agent of release 4 leaves the new warning out.
