# The tripwire was slow late in a minute

**How it showed.** Once, on a busy machine, a version passed 16 defects a second for 15 s with no hold. Six more runs passed, so load was suspected. A model found the cause.

**Cause.** Not load, but the second of the minute. The shortest window was the current minute, whose sound rejects diluted the lost ones.
In virtual time, a version that went blind 20 s into a minute passed 84 defects, and one at 45 s passed 154.

**Fix.** The tripwire also tests the line's newest 50 rejects, as it did for extra rejects. On paper, 30 fall short of the odds once a short shadow has widened the margin,
and leaving the shadow's parts out of the window would not have helped a loss that begins within a wave.

|20 labs side by side, started 2 to 3 s apart|Time to the last bad verdict|Defects passed|
|-|-|-|
|Before|1.9 to 14.0 s in 13 runs, and the 15 s limit missed in 7|32 to over 250|
|After|1.9 to 3.9 s|30 to 59|

**Cost.** A run of about 35 lost parts now holds a line at any second, as it did before early in a minute. False holds were not measured again.

The alarms after a promotion were [diluted too](collapse-alarm-is-slow-late-in-a-minute.md).

**Test.** `TestDisagreementAlarmIsAsQuickLateInAMinuteAsEarly`.
