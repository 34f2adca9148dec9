package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/watch"
	"kestrel/internal/rpc"
)

const (
	regionsFile   = "regions.json"
	regionsFormat = 1
	// askSizesEvery is how soon a node that gets no parts knows its line's sizes. One that has begun to learn asks sooner.
	askSizesEvery  = time.Minute
	askSizesSooner = time.Second
	// sharedLearning is for how long after one node has learned its mates' first frames still count as the line's first.
	sharedLearning = 10 * time.Minute
)

// regions notices a camera that has lost its region of interest, for models that do not state their frames' size. In the
// whole sensor, a crop can show the belt, and resizing shrinks a defect away. The sizes are saved, since the power cut that
// resets a camera restarts the node too.
type regions struct {
	path    string
	learned watch.Value[int]

	mu       sync.Mutex
	usual    sizesByView
	accepted map[fleet.ModelName]time.Time
	// wasOnLine says that the node has not come with an empty disk. found has what each mate knew when it first answered.
	wasOnLine bool
	found     map[fleet.NodeID]sizesByView
}

// sizesByView has what is known under each viewKey.
type sizesByView map[string]usualSizes

// viewKey is the same for versions that look at the same camera's frames in the same way.
func viewKey(model fleet.ModelName, view runtime.View) string {
	key := view.Crop.String()
	if view.Crop.Empty() {
		key = fmt.Sprintf("(whole, for %q)", view.Tags) // a line that is retooled may get another camera
	}
	if model != "" {
		key = string(model) + " " + key
	}
	if view.Input != "" {
		key += " " + view.Input
	}
	return key
}

func openRegions(path string) *regions {
	r := &regions{path: path, usual: sizesByView{}, accepted: map[fleet.ModelName]time.Time{}, found: map[fleet.NodeID]sizesByView{}}
	if err := durable.Load(path, regionsFormat, &r.usual); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the usual sizes of frames, and will learn them again", "error", err)
	}
	return r
}

// check learns from a part, or says why it is unusual.
func (r *regions) check(model fleet.ModelName, views []runtime.View) (doubt error) {
	for _, view := range views {
		size, crops := frameSize(view.Frame), !view.Crop.Empty()
		usual := r.learn(model, view)
		if usual.admits(size, crops) {
			continue
		}
		remedy := `publish the model with its "frame"`
		if !crops {
			remedy += ", or run 'kestrel plant accept --forget' on the line"
		}
		doubt = fmt.Errorf("the image has %s pixels, and this line's have had %.100s: the camera may have lost its region of interest; if the new size is right, %s",
			size, fmt.Sprint(usual.Sizes), remedy)
	}
	return doubt
}

func (r *regions) learn(model fleet.ModelName, view runtime.View) usualSizes {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := viewKey(model, view)
	known := r.usual[key]
	// A crop is right for only the sizes that it was made for, which a plant's people cannot vouch for.
	if view.Crop.Empty() && r.accepted[model].After(known.Accepted) {
		known.Frames, known.Accepted = 0, r.accepted[model]
	}
	if known.learning() {
		known = known.with(frameSize(view.Frame))
		known.Frames++
		known.freshUntil = clock.Now() + sharedLearning
		r.set(key, known)
	}
	return known
}

// set needs r.mu.
func (r *regions) set(key string, known usualSizes) {
	r.usual[key] = known
	if !known.learning() {
		count, _ := r.learned.Get()
		r.learned.Set(count + 1)
	}
}

// accept notes when a person last said that what the line shows is in order. The sizes that follow become usual too.
func (r *regions) accept(model fleet.ModelName, at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.accepted[model] = at
}

// adopt takes what a line mate has learned in the place of what this node has hardly begun to. This one may be new, and have
// come while the camera is at fault. Nodes that learn at about the same time pool their sizes, since each may have its own camera.
func (r *regions) adopt(id fleet.NodeID, mate sizesByView) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, answered := r.found[id]; !answered {
		r.found[id] = mate
	}
	for key, theirs := range mate {
		found := r.found[id][key]
		cameLater := !r.wasOnLine && !found.learning() && found.Accepted.Equal(theirs.Accepted)
		switch own := r.usual[key]; {
		case theirs.learning() || own.Accepted.After(theirs.Accepted):
		case r.wasOnLine && own.learning(), theirs.Fresh && !cameLater && (own.learning() || clock.Now() < own.freshUntil || theirs.Accepted.After(own.Accepted)):
			own.shared = true
			r.set(key, own.with(theirs.Sizes...))
		case hardlyBegun(own) || theirs.Accepted.After(own.Accepted):
			if own.shared {
				theirs = theirs.with(own.Sizes...)
			}
			theirs.Adopted = true
			r.set(key, theirs)
		case own.Adopted && len(own.with(theirs.Sizes...).Sizes) > len(own.Sizes):
			r.set(key, own.with(theirs.Sizes...)) // each mate may get the frames of another camera
		}
	}
}

func hardlyBegun(u usualSizes) bool { return u.Frames < learningFrames/2 }

func (r *regions) known() sizesByView {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := sizesByView{}
	for key, usual := range r.usual {
		usual.Fresh = clock.Now() < usual.freshUntil
		known[key] = usual
	}
	return known
}

// run saves what has been learned, until ctx ends.
func (r *regions) run(ctx context.Context) {
	r.learned.Follow(ctx, func(_ context.Context, count int) {
		if count == 0 {
			return
		}
		if err := durable.Save(r.path, regionsFormat, r.known()); err != nil {
			slog.Warn("cannot save the usual sizes of frames, and will learn them again after a restart", "error", err)
		}
	})
}

func (n *node) serveFrameSizes(context.Context, pki.Name, struct{}) (sizesByView, error) {
	return n.regions.known(), nil
}

// followMatesSizes begins anew with each load, so that a new node has its answers before its first part.
func (n *node) followMatesSizes(ctx context.Context, _ swap.Load) {
	for due, running := clock.Now(), true; running; running = clock.Sleep(ctx, askSizesSooner) {
		if clock.Now() < due && !slices.ContainsFunc(slices.Collect(maps.Values(n.regions.known())), hardlyBegun) {
			continue
		}
		due = clock.Now() + askSizesEvery
		n.mu.Lock()
		mates := n.rules.MatesInService()
		n.mu.Unlock()
		callMates(ctx, n, mates, rpc.PathFrameSizes, n.regions.adopt)
	}
}
