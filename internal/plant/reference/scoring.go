package reference

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// PathScore is where a node hands a site agent an Offer, and gets its next Task.
const PathScore = "/references/v1/score"

// Answer is what one version made of one reference. Of two answers, the greater stands.
type Answer uint8

// The answers. Agents store these numbers.
const (
	Unscored Answer = iota
	// Lost means that a node fell silent with this reference, among others, in hand.
	Lost
	// Crashes means that it crashed or hung the model. No model of the line is given it again for now.
	Crashes
	// Fails means that the model could not read it or gave no score, and still works.
	Fails
	Passes
	Rejects
)

// Offer ends a node's last task, and says what it could score next.
type Offer struct {
	// Boot is random for each start of the node.
	Boot uint64 `json:"boot"`
	// Model is the name that all the rest concerns. A node offers its names one after the other.
	Model fleet.ModelName `json:"model,omitempty"`
	// Scored is the model of the last task, and Answers has the part of it that the node had time for.
	Scored  plan.Digest    `json:"scored,omitzero"`
	Answers map[Key]Answer `json:"answers,omitempty"`
	// Serving is the version that gives the node's verdicts, and Others are its other loaded ones.
	Serving plan.Version   `json:"serving,omitempty"`
	Others  []plan.Version `json:"others,omitempty"`
	// Alone says that no line mate could take over if the serving version crashed.
	Alone bool `json:"alone,omitempty"`
}

// Task is references to score with one version, in this order. The zero Task is none.
type Task struct {
	Version    plan.Version `json:"version,omitempty"`
	References []Reference  `json:"references,omitempty"`
	// Wait says that work remains, though none for this node now. It must not turn to another agent for it.
	Wait bool `json:"wait,omitempty"`
}
