package swap

import "kestrel/internal/plan"

// Newest returns the newest plan received, or nil. A track that must stay on a withdrawn version does not hold it back.
func (n *Node) Newest() *plan.Plan { return n.memory.Plan }

// SettingsPlan returns the plan whose settings apply: the newest, unless that has retired the node, which may still serve.
func (n *Node) SettingsPlan() *plan.Plan {
	if n.listed() || n.Plan() == nil {
		return n.memory.Plan
	}
	return n.Plan()
}
