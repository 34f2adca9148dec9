# An 8-bit model's scale ended below its threshold

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** A model that was calibrated on good parts could not score above 1. With a threshold of 1.5 it was published, and passed 12 of 12 defects. So did a clamp in 16-bit floats.

**Cause.** The bounds read neither a `DequantizeLinear`'s scale nor any constant of under 32 bits.

**Fix.** They read both. A later tester found that the first fix needed a zero point, which is optional.

**Test.** `TestQuantizedScalesAndHalfFloatsBoundAnOutput`.

**Cost.** One more library, for half floats.
