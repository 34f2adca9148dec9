package rpc

// The calls within a plant. Package poll has their messages.
const (
	// PathPoll, on a site agent, is a Stream of a node's poll.Poll, each answered by a poll.Answer.
	PathPoll = "/lan/v1/poll"
	// PathOtherAgent, on a site agent, is held open by the other agent.
	PathOtherAgent = "/lan/v1/peer"
	// PathRevoked, on a site agent, takes a certificate from anyone, and says whether its key or name has been revoked.
	PathRevoked = "/lan/v1/revoked"
	// PathAgents, on a site agent, gives anyone the names of the plant's agents.
	PathAgents = "/lan/v1/agents"
	// PathLineMate, on a node, gives a line mate its poll.LineMate.
	PathLineMate = "/lan/v1/mate"
	// PathHazard, on a node, takes a line mate's word of a frame that stalls or crashes models.
	PathHazard = "/lan/v1/hazard"
	// PathSampleScores, on a node, gives a line mate the scores of each loaded version's warm-up.
	PathSampleScores = "/lan/v1/sample-scores"
	// PathFrameSizes, on a node, gives a line mate the usual sizes of the line's frames.
	PathFrameSizes = "/lan/v1/frame-sizes"
	// PathTrial, on a node, is the root of a camera port for a line mate's copies of parts. They leave no record.
	PathTrial = "/lan/v1/trial"
	// PathPassOn is the same for the parts of a line mate that has stepped aside. They are judged and recorded like any other.
	PathPassOn = "/lan/v1/pass-on"
	// PathPlantNode, on a node, exchanges a poll.PlantNode with a node that is booting.
	PathPlantNode = "/lan/v1/fellow"
	// PathStart, on a node, takes a poll.Start from the holder of the node's own key, and gives an api.Receipt.
	PathStart = "/lan/v1/start"
	// PathPrepare, on a node, takes a poll.Prepare from a site agent, and gives an api.PreparedNode.
	PathPrepare = "/lan/v1/prepare"
)
