package node

import "context"

// noteServing tells the slots which of them give verdicts. It needs n.mu.
func (n *node) noteServing() {
	for _, s := range n.slots {
		if serves := n.orders.Duties[s.name].Version == s.version; serves != s.serves {
			s.serves = serves
			changes, _ := n.servingChanged.Get()
			n.servingChanged.Set(changes + 1)
		}
	}
}

// protectServing has the kernel take any other model first when memory runs out. That reads /proc, so no switch waits for it.
func (n *node) protectServing(context.Context, uint64) {
	n.mu.Lock()
	serves := map[*slot]bool{}
	for _, s := range n.slots {
		serves[s] = s.serves
	}
	n.mu.Unlock()
	for s, serving := range serves {
		s.model.SetServing(serving)
	}
}
