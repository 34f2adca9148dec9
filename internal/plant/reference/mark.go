package reference

import "kestrel/internal/plant/part/seglog"

// PathMarks is on a node. It takes the calling agent's Mark or null, and gives the node's Marks.
const PathMarks = "/references/v1/marks"

// PathStamp is on a node. It takes the timestamp of an import or a removal, and gives the highest that the node had before.
const PathStamp = "/references/v1/stamp"

// Mark says how far an agent's references have come. The nodes keep it, since an old disk cannot show that it is old.
type Mark struct {
	// Serial orders one agent's marks.
	Serial uint64 `json:"serial"`
	// Catalog is the end of the agent's own log.
	Catalog seglog.Position `json:"catalog"`
	// Edits has a hash of each of the latest imports and removals.
	Edits []uint64 `json:"edits,omitempty"`
	// Collected counts each line's collected images on the agent's disk.
	Collected map[string]int `json:"collected,omitempty"`
}

// Marks has each agent's mark, by its number.
type Marks map[int]Mark
