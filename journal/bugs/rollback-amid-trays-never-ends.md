# A rollback never ended on a line that mixed trays and could spare no node

**Found by.** A model that tried the fixes to lines and models, and had written none of them.

**How it showed.** One two-slot node with two products stayed on the withdrawn version for over 310 s. Release 4 took 1.1 s.

**Cause.** An earlier fix put a running product's slot before another's fallback, which left only a turn, and that needs a peer.

**Fix.** Once the turn is refused, a product that is between two trays lends its slot, if both loads fit before its next tray. If they do not, the swap stays refused, and the verdicts are marked. No fix can end that. Every way to load the fallback then takes a running product out of service, and the promise on lines says to refuse. The scenario "amid trays too short for two loads, a line's only node marks and refuses" asserts it.

**Test.** A scenario of `TestChangeovers`: "a line's only node falls back between two trays".

**Cost.** A tray that comes much earlier than usual can meet the reload.
