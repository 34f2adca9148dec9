# An inherited hold sent no webhook

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** A version began under the hold of an earlier one with its files, and no receiver heard of it.

**Cause.** Such a hold makes no new record. An earlier fix looked only for new ones, and its test made up the entry by hand.

**Fix.** The start's entry lists the scopes that stay held.

**Test.** `TestAHoldThatBeginsWithAnotherChangeIsTold`, and a check of the real entry in `held_commands_test.go`.

**Cost.** A field in the history's entries.
