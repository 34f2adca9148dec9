package plan

import (
	"maps"
	"slices"
)

// OrderSet ties together the suspensions of one rollback of several versions. Each version has an order of its own, so
// that a machine of release 5, which drops this, still stops them all.
type OrderSet struct {
	// Request is the id of the rollback's request, and Size how many orders the replica has issued for it.
	Request string `json:"request"`
	Size    int    `json:"size"`
	// Versions and Meta are what the request asks for. Only the first order has them.
	Versions []Version         `json:"versions,omitempty"`
	Meta     map[string]string `json:"meta,omitempty"`
}

// Asks reports whether this is the first order of a request for those versions and that metadata.
func (s *OrderSet) Asks(versions []Version, meta map[string]string) bool {
	return slices.Equal(s.Versions, versions) && maps.Equal(s.Meta, meta)
}

// Asked returns the id of the request that a Suspension anticipates.
func (d *Decision) Asked() string {
	if d.Set != nil {
		return d.Set.Request
	}
	return d.Request
}

// InSetWith reports whether the two are orders of one rollback of several versions.
func (d *Decision) InSetWith(other *Decision) bool {
	return d.Set != nil && other.Set != nil && d.Set.Request == other.Set.Request && d.By == other.By && d.Epoch == other.Epoch
}

// Rollbacks groups the orders by the rollback that they are for, in the sequence of each one's first.
func (s Orders) Rollbacks() (groups []Orders) {
	var sets []int
next:
	for i := range s {
		if s[i].Set != nil {
			for _, g := range sets {
				if s[i].InSetWith(&groups[g][0].Decision) {
					groups[g] = append(groups[g], s[i])
					continue next
				}
			}
			sets = append(sets, len(groups))
		}
		groups = append(groups, s[i:i+1:i+1])
	}
	return groups
}
