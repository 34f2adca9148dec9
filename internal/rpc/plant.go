package rpc

// The calls within a plant. Package poll has their messages.
const (
	// PathPoll, on a site agent, is a Stream of a node's poll.Poll, each answered by a poll.Answer.
	PathPoll = "/lan/v1/poll"
	// PathPeer, on a site agent, is held open by the other agent.
	PathPeer = "/lan/v1/peer"
	// PathMate, on a node, gives a line mate its poll.Mate.
	PathMate = "/lan/v1/mate"
)
