package part

import "time"

// PathQueue is where a site agent answers a GET, with a bearer token and the parameters line and limit, with a Queue.
const PathQueue = "/v1/queue"

// DefaultQueue is how many parts a queue lists unless asked otherwise, and MaxQueue the most.
const (
	DefaultQueue = 100
	MaxQueue     = 10_000
)

// Queue is the parts to inspect, the most useful first.
type Queue struct {
	Parts []Queued `json:"parts"`
	// Partial says that the agent hears neither the other agent nor every node of the lines, so the other may have more.
	Partial bool `json:"partial,omitempty"`
}

// QueueQuery asks for the parts whose labels would tell the gate most.
type QueueQuery struct {
	// Line is empty for all lines.
	Line string `json:"line,omitempty"`
	// Model is empty for all models.
	Model string `json:"model,omitempty"`
	Limit int    `json:"limit"`
}

// Queued is a part to inspect. It shows no verdict and no label, which would sway the inspector.
type Queued struct {
	Part string `json:"part"`
	Line string `json:"line"`
	// Model is the one whose view is to be inspected. It is empty on a line that lists no models.
	Model  string    `json:"model,omitempty"`
	Judged time.Time `json:"judged"`
	// SecondLook asks for another inspector than the one who gave the part's label.
	SecondLook bool `json:"second_look,omitempty"`
}
