package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
)

// When a model dies on a part, nothing shows which of the two was at fault, so the line's last node refuses that part.
// A candidate's load therefore ends with a frame that is known to be harmless, and one that dies on every real frame
// costs no part. That frame is only in memory, and its score is dropped.

// errDiedOnSafeFrame is shown at HQ, so it has none of the runner's words, which may tell of the frame.
var errDiedOnSafeFrame = errors.New("it crashed or hung on a frame that the serving version had judged")

// keepSafeFrame copies the frame of a part that has its verdict, unless the node has an untried one. It needs n.mu.
func (n *node) keepSafeFrame(j *job) {
	s := n.stream(j.model)
	if s.safeFrame != nil && !s.safeFrameTried || j.given != j.first || j.late(j.given) {
		return
	}
	for model, other := range n.streams {
		if _, serves := n.orders.Duties[model]; !serves {
			other.safeFrame = nil // a line may go through thousands of names
		}
	}
	s.safeFrame, s.safeFrameTried = nil, false
	for _, image := range j.Images {
		image.Data = slices.Clone(image.Data)
		s.safeFrame = append(s.safeFrame, image)
	}
}

// trySafeFrame reports whether a model that has just loaded has judged the safe frame, and closes one that has died on it.
// The next part then replaces the frame, so that one odd frame cannot bar a candidate for ever.
func (n *node) trySafeFrame(ctx context.Context, load swap.Load, model runtime.Model) (judged bool, _ error) {
	n.mu.Lock()
	s := n.stream(load.Model.Name)
	images, cameras := s.safeFrame, n.cameras()
	s.safeFrameTried = true
	n.mu.Unlock()
	if images == nil {
		return false, nil
	}
	frame := runtime.NewFrame(images...).From(cameras)
	defer frame.Close()
	_, err := model.Judge(ctx, "", frame)
	if !errors.Is(err, runtime.ErrMidPart) {
		return err == nil, nil
	}
	slog.Warn("a candidate died on a frame that the serving version had judged", "version", load.Version, "error", errors.Join(err, model.Close()))
	return false, errDiedOnSafeFrame
}
