# A plant that returned changed its model in a freeze

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A wave began while a plant was cut off. It came back in a freeze, and served the candidate within a second.

**Cause.** Only the beginning of a wave looked at freezes and windows.

**Fix.** HQ lets no node start a candidate in a plant that is frozen or closed, unless one of that wave's nodes there serves it already. The wave says what it
waits for.

**Test.** `returning_plant_waits.txtar`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** The wave waits for that plant's next window, also when its download outlasted the last. A version that is promoted while an excused plant is away
still reaches it at any time.
