# A line's one threshold turned on a class that its plant had turned off

**Found by.** A model that read the code. It also suspected that a plant's and a line's `never` could together turn off every class. [Publishing already refuses that](overrides-stack.md).

**How it showed.** In a test of the package: a model with `"pit": "never"` for a plant and `0.3` for one of its lines passed the checks of publishing. That line would reject for pits, although the manual says that one number leaves the `never` classes off.

**Cause.** One number spares only the classes that the model itself turns off.

**Fix.** Publishing refuses such a file, as it does the opposite case. Reading the line's override against the plant's would pass parts that a published version rejects, and two nodes of a line would disagree during an upgrade.

**Test.** Two new cases of `TestPublishingRefusesThresholdsThatWouldPassDefects` failed first.

**Cost.** Such a file must name the class in the line's override. A published version keeps its thresholds.
