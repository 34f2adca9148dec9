package ledger

import "kestrel/internal/plant/part/seglog"

// RecordsEnd returns the cursor after the newest record.
func (l *Ledger) RecordsEnd() seglog.Position { return l.records.End() }

// RecordsAfter returns the next blocks of records that this agent has stored, and the cursor after them. A cursor outlasts
// restarts and sealing. One that is zero, has expired or is another agent's leads to the oldest record. A block can come twice.
func (l *Ledger) RecordsAfter(cursor seglog.Position) (blocks [][]byte, next seglog.Position, _ error) {
	return l.records.Batch(cursor, pageSize)
}
