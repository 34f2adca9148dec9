package ledger

import (
	"cmp"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// NoteProof keeps the counts on which references have withdrawn a version, so that they reach HQ as those of labels do.
func (l *Ledger) NoteProof(v plan.Version, proof health.Proof) {
	l.alarms.mu.Lock()
	defer l.alarms.mu.Unlock()
	l.alarms.proofs[v] = cmp.Or(l.alarms.proofs[v], proof)
}
