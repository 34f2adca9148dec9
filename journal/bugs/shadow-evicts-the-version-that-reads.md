# A shadow wave took the slot of the only version that read the line's frames

**Found by.** A model that tested the day's last mends on real processes. Two of those had each caused one form.

**How it showed.** A version that could not read a fifth of the frames was given up for the next rollout, as it should be. A minute later it came back, its fallback went, and those parts got no verdict. And with a camera whose JPEGs are all doubtful, the rollout that the manual advises left every part without one.

**Cause.** [One mend](crashed-incumbent-is-dropped.md) has a shadow wait for another try of a crashed version, and giving a version up looks like a crash. [The other](broken-frames-bring-the-old-decoder-back.md) stopped counting doubtful frames, and that count had a second job: it guards the fallback's slot.

**Fix.** A version that was given up for its parts gets no such try. Doubtful frames count again, at a tenth of a failure, and never as a run: a loose cable's 40 do nothing, and a camera's habit shows as `fails_on_parts`.

**Test.** `TestAShadowKeepsTheVersionThatReadsTheLinesFrames`. Each of its cases fails without its part of the fix, and both of the tester's scripts pass.

**Cost.** If over one transfer in 100 is broken, the next rollout puts the line on the older decoder, which passes such frames unmarked. Status shows `fails_on_parts` beforehand. The node forgets at a restart why it gave a version up.
