# Two MQTT announcements in a row reached the nodes in either order

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** An MES sent a product and its correction back to back, as after a reconnect. With one free slot, the correction was refused in 10 of 14 rounds, and in some the line's nodes ended on different products.

**Cause.** Since [each announcement is followed](first-announcement-is-never-answered.md), each has a goroutine that calls the nodes at once. A node ranks them as they arrive.

**Fix.** An agent passes a line's announcements on 250 ms apart. To wait for the nodes' answers would make the order certain, but they come only after the loads, or after 7 s beside a silent node, and a correction must not wait for those. The case then passed 6 of 6 rounds.

**Test.** `TestALinesAnnouncementsArePassedOnInTheBrokersOrder`.

**Cost.** An announcement can wait up to 2 s. The order can still change in a burst of more than nine, or if a call to a node is held up for over 250 ms.

**Still open.** Announcements that come while the line is cut off are retried side by side, and arrive in either order: 8 of 12 rounds went wrong, and 1 of 6 on release 4. The answer can be `ready` while a silent node keeps the wrong product. A fix needs an order that both agents and all nodes share, which is a change of the protocol, and none was tried. `TestAnnouncementsKeepTheirOrderThroughACut` is marked as expected to fail.

**Since then.** Release 6 [mends what was left open](../order-of-announcements.md).
