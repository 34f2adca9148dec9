package traffic

import (
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Observer hears what happens. Any of its functions may be nil. They are called from many goroutines at once,
// on the path of the parts, so they must be quick. All times are readings of clock.Now.
type Observer struct {
	// Sending hears of every request to a node as it begins.
	Sending func(node fleet.NodeID, part string)
	// Attempt hears of every request to a node, those that failed or lost a race included.
	Attempt func(Attempt)
	// Part hears once of every part, when its station has a verdict or has given up.
	Part func(Part)
	// Labels hears of every attempt to post a batch of labels.
	Labels func(Labels)
	// Changeover hears of each run of a product before any of its parts, the first run included.
	Changeover func(Changeover)
}

// Changeover is the start of a product's run at one camera, and the end of that camera's run before.
type Changeover struct {
	Line   fleet.LineID    `json:"line"`
	Camera int             `json:"camera"`
	Model  fleet.ModelName `json:"model,omitempty"`
	// Began is when it was ordered, and At when its first part was due.
	Began time.Duration `json:"began_ns"`
	At    time.Duration `json:"at_ns"`
	// Prepared says that it was announced, and that the line said it was ready. Error says why it did not.
	Prepared bool   `json:"prepared,omitempty"`
	Error    string `json:"error,omitempty"`
}

// Verdict is what a node said. It is zero where there is an error.
type Verdict struct {
	Version   plan.Version `json:"version,omitempty"`
	Epoch     plan.Epoch   `json:"epoch,omitempty"`
	Reject    bool         `json:"reject,omitempty"`
	Reinspect bool         `json:"reinspect,omitempty"`
}

// Attempt is one request to one node. Its verdict was stamped between Sent and Received.
type Attempt struct {
	Part string `json:"part"`
	// Node is the node that was asked, and Model the name that it was asked for.
	Model    fleet.ModelName `json:"model,omitempty"`
	Node     fleet.NodeID    `json:"node"`
	Sent     time.Duration   `json:"sent_ns"`
	Received time.Duration   `json:"received_ns"`
	Verdict
	Defective bool   `json:"defective,omitempty"`
	Error     string `json:"error,omitempty"`
	// Unreadable is a version that cannot read the frame.
	Unreadable plan.Version `json:"unreadable,omitempty"`
}

// Part is what became of one part, as its station saw it.
type Part struct {
	ID    string          `json:"part"`
	Line  fleet.LineID    `json:"line"`
	Model fleet.ModelName `json:"model,omitempty"`
	// Node is the node whose verdict the station acted on.
	Node fleet.NodeID  `json:"node,omitempty"`
	Due  time.Duration `json:"due_ns"`
	Done time.Duration `json:"done_ns"`
	Verdict
	// Late marks a verdict that came after the deadline.
	Late      bool `json:"late,omitempty"`
	Defective bool `json:"defective,omitempty"`
	// Error says why the part got no verdict.
	Error string `json:"error,omitempty"`
}

// Latency counts from when the part was due, so that a station that has fallen behind hides nothing.
func (p Part) Latency() time.Duration { return p.Done - p.Due }

// Escaped reports whether a defective part went on with nobody asked to look again.
func (p Part) Escaped() bool { return p.Defective && p.Error == "" && !p.Reject && !p.Reinspect }

// Labels is one batch posted to one agent. Without an Error, the agent has acknowledged every label in it.
type Labels struct {
	Plant    fleet.PlantID `json:"plant"`
	Agent    string        `json:"agent"`
	Sent     time.Duration `json:"sent_ns"`
	Received time.Duration `json:"received_ns"`
	Labels   []Label       `json:"labels"`
	Error    string        `json:"error,omitempty"`
}

// Label is the truth about one part. Line is the line's name within its plant.
type Label struct {
	Part      string `json:"part"`
	Line      string `json:"line"`
	Defective bool   `json:"defective"`
}

// TimedOut reports whether the error of a part or attempt says that it ran out of time, as any may on an overloaded machine.
func TimedOut(text string) bool {
	return strings.Contains(text, "deadline exceeded") || strings.Contains(text, "i/o timeout") || strings.Contains(text, errBacklog.Error())
}

func errorText(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
