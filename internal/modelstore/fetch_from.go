package modelstore

import (
	"cmp"
	"context"

	"kestrel/internal/plan"
)

// FetchFrom is Fetch from one source, and ends as soon as that fails. It is for bytes that the source keeps only for a while.
func (s *Store) FetchFrom(ctx context.Context, model plan.Model, from Source) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := s.Fetch(ctx, model, FetchOptions{
		Sources: func() []Source { return []Source{from} },
		Progress: func(_ int64, trouble error) {
			if trouble != nil {
				cancel(trouble)
			}
		},
	})
	if err == nil {
		return nil
	}
	return cmp.Or(context.Cause(ctx), err)
}
