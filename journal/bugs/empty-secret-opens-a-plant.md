# A token made from an empty secret opened its plant

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** A script's empty variable made such a token. Callers with no token could then trace and roll back.

**Cause.** The missing token was hashed like any other.

**Fix.** Agents and nodes refuse an empty token.

**Test.** `TestAnEmptySecretIsNoToken`.

**Cost.** Such a script now gets 401.
