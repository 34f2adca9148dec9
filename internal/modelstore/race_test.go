package modelstore

import (
	"context"
	"testing"
	"time"

	"kestrel/internal/pki"
)

func TestARaceWaitsForNoFrozenSource(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	bad, empty, good, m := r.holder(pki.HQ).inject(frozen), r.machine(pki.HQ), r.holder(pki.HQ), r.machine(pki.HQ)
	m.timing.stall = time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	must(t, m.Fetch(ctx, r.model, FetchOptions{Sources: func() []Source { return m.sources(bad, empty, good) }, Race: true}))
	m.holdsModel()
}
