# A plant's pages for its quality engineers

**Problem.** Labels, references and a node's way out needed the command line and a `plant-operator` token, which can also withdraw a version
for ever. These choices were reasoned and then tried in a browser; no rival was built.

**Roles cover each other.** A call names the least role that it needs, and `Role.Covers` says which roles include it. Listing the roles at each call
would have made every new role a change to a dozen places.

**The queue shows one part, and keeps second looks apart.** In the queue's own order a second look comes right after its first label, as the end-to-end
test of the command had shown. On one page, the inspector who had just called a part defective would be asked to confirm it, and the gate takes a second look for
independent. Labels do not name their inspector, so the page can only ask for another person. The form names its part and time, so a double click repeats one label.

**A node's page is not live.** Its one button follows from the node's state. On a live page, "start it" could turn into "let a spare replace it" under the pointer.
The form names its order, and the agent refuses one for which the node no longer waits.

**Finding a part reads the logs.** The index would answer at once, but it needs the line, merges a part's views, and has no node or score. A part is looked up
rarely, and then everything about it is wanted. So it is a trace without a version, with a trace's gaps and a trace's cost.

**A trace's total has a time limit.** Records come in no order, so the earliest 50 are known only at the end. A week of a large plant has hundreds of millions.
The page counts for 20 s, and then says that its list may not be the earliest.

**Uploads are read as they arrive.** A form's fields stand before its files, so 1,500 pictures need the memory of a few, and no temporary folder on an agent's disk.
The command decides from a whole folder whether files that are no pictures are images. A page cannot look ahead, so it sets such files aside until the end.
On a machine with a load average of 200, 1,500 files of 200 kB took 14 s from the page and 13 s from the command; in a plant of 98 nodes on that machine, 68 s from the page.

**What went wrong.** A reference's page was first at `/references/LINE/KEY/picture`. That pattern overlaps the agents' own `/references/v1/images/HASH`, and Go's
router panics on such a pair when the agent starts. No unit test mounts both; any end-to-end test shows it.

**Host names.** The browser tests ignored certificates, and all agents shared 127.0.0.1 and so their cookies. One test now enrols the agents under two names and gives
Chromium the CA in a store of its own. It first checks that a third name is refused, since a browser that still ignored errors would pass everything else.
