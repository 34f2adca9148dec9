package fleet

import "sync"

// lastPlaces has where each plant was last found in a large roster. It is only a guess at where to look first, so a roster
// stays a plain value. A rollback asks for each line's plant, and with 1,000 plants searching for them took a second.
var lastPlaces sync.Map

// only returns the part of Plants that has just that plant, or nil.
func (f *Fleet) only(id PlantID) []Plant {
	large := len(f.Plants) > 32
	if large {
		place, _ := lastPlaces.Load(id)
		if i, known := place.(int); known && i < len(f.Plants) && f.Plants[i].ID == id {
			return f.Plants[i : i+1]
		}
	}
	for i := range f.Plants {
		if f.Plants[i].ID == id {
			if large {
				lastPlaces.Store(f.Plants[i].ID, i)
			}
			return f.Plants[i : i+1]
		}
	}
	return nil
}
