# `lab traffic` outlived its lab

**Seen.** Once in some 400 runs of labs, one counted 120 parts every three seconds that its test had never sent.

**Cause.** `lab traffic` went on after `lab down`, at 40 parts a second. A later lab could get the same ports, and a camera's port asks for no identity.
With only one block of ports free, a forgotten `lab traffic` gave that test the same 120 parts and the same failure. Nothing shows which program sent them the first time.

**Fix.** It ends with its lab. `TestTrafficEndsWithItsLab`
