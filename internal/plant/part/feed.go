package part

import (
	"encoding/base32"
	"errors"
	"hash/crc32"
	"maps"
	"slices"

	"kestrel/internal/plant/part/seglog"
)

// PathRecords gives a Feed to a GET with the parameter after: a cursor, CursorNow, or nothing for the oldest record.
const PathRecords = "/v1/records"

// CursorNow leads to the records that are still to come.
const CursorNow = "now"

// Feed is the next records after a cursor, in the order in which an agent has stored them.
type Feed struct {
	Records []FedRecord `json:"records"`
	// Cursor leads to the records after these, at either agent. More says that there are some already.
	Cursor string `json:"cursor"`
	More   bool   `json:"more"`
	// Start, for a call without a cursor, leads to these records again. Unlike no cursor, it shows when they have expired.
	Start string `json:"start,omitempty"`
	// Rewound says that the agent has begun at its oldest record, and lacks some from the cursor on or cannot tell.
	Rewound bool `json:"rewound,omitempty"`
	// Partial says that the other agent may have records which do not reach this one.
	Partial bool `json:"partial,omitempty"`
	// Damaged says that this agent has lost some, which the other may have lost too, and a node may yet bring back.
	Damaged bool `json:"damaged,omitempty"`
}

// FedRecord is a verdict in a Feed.
type FedRecord struct {
	// Record is the same each time that this one is given, and no other's.
	Record string `json:"record"`
	Verdict
}

// Cursor has a place in each agent's log, by the agent's number. Its holder has had all records before each of them.
type Cursor map[int]LogPlace

// LogPlace is a position in an agent's log of records.
type LogPlace struct {
	// Log is random, and changes when a restore may have put records before the position.
	Log uint64
	seglog.Position
	// Digest shows whether the agent still has the same blocks before the position.
	Digest uint32
}

// A cursor has only letters and digits, so that no shell, URL or flag needs it quoted.
var cursorText = base32.StdEncoding.WithPadding(base32.NoPadding)

func (c Cursor) String() string {
	var buf []byte
	for _, agent := range slices.Sorted(maps.Keys(c)) {
		buf = appendNumbers(buf, uint64(agent), c[agent].Log, c[agent].Segment, uint64(c[agent].Tag), uint64(c[agent].Offset), uint64(c[agent].Digest))
	}
	return cursorText.EncodeToString(append(appendNumbers(nil, uint64(crc32.ChecksumIEEE(buf))), buf...))
}

// ParseCursor takes an empty text for the start. It refuses one that has been cut short or changed, which could skip records.
func ParseCursor(text string) (Cursor, error) {
	buf, _ := cursorText.DecodeString(text)
	r, c := reader{buf: buf}, Cursor{}
	for r.number(); len(r.rest()) > 0; {
		agent := int(r.number())
		c[agent] = LogPlace{r.number(), seglog.Position{Segment: r.number(), Tag: uint32(r.number()), Offset: int64(r.number())}, uint32(r.number())}
	}
	if text != "" && c.String() != text {
		return nil, errors.New(`the cursor is neither "now" nor one that came with a record`)
	}
	return c, nil
}
