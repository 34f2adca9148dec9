# A plant's own rollback, and some holds, sent no webhook

**Found by.** A model that tested the clients and connectors, and had written none of them. The model that fixed it found the holds.

**How it showed.** `plant rollback` of a promoted version gave no event. Nor did a hold that began with another change, such as a start, although its lift did.

**Cause.** Events were chosen by the action of the history's entry. A plant's rollback shares its action with other local decisions.

**Fix.** The entry records the plant, which gives `plant.rolled_back`. It is a type of its own because receivers take `rollout.rolled_back` for the whole fleet. Every hold of an alarm that an entry records gives `version.held`. The first fix sent that for the routine holds too, which would have called somebody at every wave.

**Test.** `TestAPlantsOwnRollbackIsTold` and `TestAHoldThatBeginsWithAnotherChangeIsTold`.

**Cost.** A field in the history, and more events.
