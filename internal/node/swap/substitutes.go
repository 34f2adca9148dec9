package swap

// Substitutes returns the addresses of the line mates that judge the node's parts while it has stepped aside from a withdrawn
// version, or nil. They are those that have said that they serve a sound one.
func (t *Track) Substitutes() (addrs []string) {
	if !t.turn.aside || t.serves() {
		return nil
	}
	for _, mate := range t.line.Nodes {
		last, addr := t.lastSaidBy(mate.ID), t.lineMates[mate.ID]
		if last.Serving && !last.FallingBack && !mate.Maintenance && !t.knownWithdrawn(last.Version) && addr != "" {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}
