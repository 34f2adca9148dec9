# A line's one threshold turned on a class that its plant had turned off

**Found by.** A model that read the code. It also suspected that a plant's and a line's `never` could together turn off every class. [Publishing already refuses that](overrides-stack.md).

**How it showed.** In a test of the package: a model with `"pit": "never"` for a plant and `0.3` for one of its lines passed the checks of publishing. That line would reject for pits, although the manual says that one number leaves the `never` classes off.

**Cause.** One number spares only the classes that the model itself turns off.

**A fix that was undone.** Publishing refused such a file, as it does the opposite case. A model that tried to break that found that no published version with such a file could then be tuned, or be published again after HQ had lost it. The old bug only rejects more parts, so the fix was undone. Reading the line's override against the plant's would pass parts that a published version rejects, and two nodes of a line would disagree during an upgrade.

**Test.** `TestALinesOneThresholdIsNotPublishedOverAClassThatItsPlantTurnedOff` is expected to fail.
