# A correction missed a collected reference that the agent dated by another view

**Found by.** A model that read the code for the plants' data, as a lead. It was shown in a test of the package, and not on processes.

**How it showed.** A part with several views was collected as a defect by one agent, and its label was corrected at the other. The reference stayed a defect. Only the agent that had collected it would have mended that, and not once it was dead or replaced. The other could also collect the part again, from another view.

**Cause.** A reference was found by its id and the exact time of its part. Each agent dates a part by the view that reached it first. Removals had been taught that, and corrections had not.

**Fix.** Both now go through one function, which takes an id's references within the ten minutes after which an id names a new part.

**Test.** `TestACorrectionFindsAPartThatTheAgentDatesByAnotherView`, which failed before the fix.

**Cost.** None was seen. Two parts with one id would be taken for one if a node's wrong clock dated them within ten minutes of each other.
