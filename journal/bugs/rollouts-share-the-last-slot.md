# Rollouts that started at once shared the last slot

A model that had written none of the code started 45 rollouts, eight at a time, in a lab with 250 names. Three began on a line with one free slot, and two then waited for a person.
HQ counted the slots before a start took its turn, so none saw the others. Starts now count and commit one at a time.

The first test passed without the fix, since its commands arrived too far apart. It now freezes HQ while they start.
