// Package station is the client for camera stations. It spreads parts over the nodes of one line, and gets each part its
// verdict in time although some of those nodes are swapping models, dead or frozen.
//
// It asks for all outputs, and takes no verdict from a node of another line. A 400 from a server that is no node counts
// as a refusal. For a model name that the line lacks, errors wrap [oip.ErrUnknownModel].
//
// # Failover
//
// These times are for the default Deadline of 80 ms and Timeout of 2 s.
//
//   - Nodes get parts in turn, over 16 connections in all. A node whose verdicts are in time may get 24 more.
//   - If a node refuses, the next is asked at once. The first goes last for 200 ms, unless its refusal has a cause.
//     A busy node is not asked again for that part.
//   - If a node is silent for 20 ms, or 1.5 times the line's usual time, the next is asked too, and the first verdict
//     counts. The silent node goes last for 2 s. If it answers no probe either, it stays last until it does, and the
//     parts that it holds go to other nodes.
//   - The frame itself may be slow. So before a part goes to a third node or to the last one, the silent nodes are
//     probed. If they are alive, they keep it until twice the deadline.
//   - A node that answers late is passed over for 2 s, while the others have time for its parts.
//   - If every node is slow, at most one part in five goes to a second node.
//   - If every node refuses, they are asked again every 20 ms until the deadline, and once more. Then Judge returns
//     [ErrNoVerdict].
//   - A late verdict beats none, so each node is awaited for up to Timeout, or until the context's deadline.
//   - If a connection that had been idle gives no answer, the node is asked once more on a new one.
package station
