# A later label brought a removed reference back

**Found by.** A model that tested the plants' data and the gate.

**How it showed.** After `remove --all --collected`, further labels brought back all ten parts with two views, and all ten disputed ones.

**Cause.** A tombstone named the image, and another node held another view of the part. The list hid disputed parts, so the command could not name them.

**Fix.** A person's tombstone keeps the part's id and time, and no such part is collected. The time need only be within ten minutes: my first version wanted it exact, and a model that was mending the records pointed out that the two agents can date a part by different views. Disputed parts are listed, and marked.

**Test.** `TestNoLabelBringsARemovedPartBack`.

**Cost.** A removed part's id stays in the catalog, for a line's last 20,000 removals.
