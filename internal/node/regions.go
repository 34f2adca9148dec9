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
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/watch"
	"kestrel/internal/rpc"
)

const (
	regionsFile   = "regions.json"
	regionsFormat = 1
	// askSizesEvery is how soon a node hears of sizes that a line mate has not told it of. One that is still learning asks sooner.
	askSizesEvery  = time.Minute
	askSizesSooner = time.Second
)

// regions notices a camera that has lost its region of interest, for models that do not state their frames' size. In the
// whole sensor, a crop can show the belt, and resizing shrinks a defect away. The sizes are saved, since the power cut that
// resets a camera restarts the node too.
type regions struct {
	path    string
	now     func() time.Duration
	learned watch.Value[int]
	// news counts the changes that line mates should hear of.
	news watch.Value[uint64]

	mu       sync.Mutex
	usual    sizesByView
	accepted map[fleet.ModelName]acceptance
}

// acceptance is what the agents have said of when a person last accepted the line.
type acceptance struct {
	at time.Time
	// heard is when they last said so, and openUntil is when it stops covering this node's own frames.
	heard, openUntil time.Duration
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
	r := &regions{path: path, now: clock.Now, usual: sizesByView{}, accepted: map[fleet.ModelName]acceptance{}}
	if err := durable.Load(path, regionsFormat, &r.usual); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the usual sizes of frames, and will learn them again", "error", err)
	}
	return r
}

// check learns from a part, or says why it is unusual.
func (r *regions) check(model fleet.ModelName, views []runtime.View) (doubt error) {
	for _, view := range views {
		size, crops := frameSize(view.Frame), !view.Crop.Empty()
		usual := r.learn(model, view, views)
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

func (r *regions) learn(model fleet.ModelName, view runtime.View, all []runtime.View) usualSizes {
	key, size, crops, now := viewKey(model, view), frameSize(view.Frame), !view.Crop.Empty(), r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.usual[key]
	if crops && view.Input != "" && !view.Stated && !known.admits(size, crops) {
		// Release 4 saved the sizes of all inputs with one crop together. Each learns which of those are its own, and
		// may go on sending any that no other has learned.
		isAnothers := slices.ContainsFunc(all, func(other runtime.View) bool {
			return other.Crop == view.Crop && slices.Contains(r.usual[viewKey(model, other)].Sizes, size)
		})
		pooled := r.usual[viewKey(model, runtime.View{Crop: view.Crop})]
		if pooled.settled() && (!pooled.admits(size, crops) || known.settled() && !isAnothers) {
			return pooled
		}
	}
	// A crop is right for only the sizes that it was made for, which a plant's people cannot vouch for.
	if accepted := r.accepted[model]; !crops {
		if known = known.after(accepted.at); now < accepted.openUntil {
			known.openUntil = accepted.openUntil
		}
	}
	if view.Stated || known.takesAnySize(now) || known.learning() && known.admits(size, crops) {
		known = known.with(size)
		known.Frames, known.Cropped = min(known.Frames+1, learningFrames), crops
	}
	if !slices.Equal(r.usual[key].Sizes, known.Sizes) {
		r.noteNews()
	}
	r.set(key, known)
	return known
}

// noteNews needs r.mu.
func (r *regions) noteNews() {
	count, _ := r.news.Get()
	r.news.Set(count + 1)
}

// set has the sizes saved if they are news. It needs r.mu.
func (r *regions) set(key string, known usualSizes) {
	before := r.usual[key]
	r.usual[key] = known
	// Sizes that a line mate has told are no news, or two nodes with full lists would push each other's out for ever.
	if before.settled() != known.settled() || before.learning() != known.learning() {
		r.noteNews()
	}
	if known.settled() && (!before.settled() || before.learning() != known.learning() || !slices.Equal(before.Sizes, known.Sizes)) {
		count, _ := r.learned.Get()
		r.learned.Set(count + 1)
	}
}

// accept hears from the agents when a person last said that what the line shows is in order. The sizes that follow become usual too.
// A new acceptance was given after their last answer, so it is timed from that: a node that was away then may now get a lost region.
func (r *regions) accept(model fleet.ModelName, at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.accepted[model]
	if at.After(known.at) {
		if known.at = at; known.heard != 0 {
			known.openUntil = known.heard + acceptanceLasts
		}
	}
	known.heard = r.now()
	r.accepted[model] = known
}

// adopt hears a line mate. What a line mate has settled replaces what this node has not, since its own first frames may be a
// faulty camera's. Otherwise they pool their sizes, since each may have its own camera, but a node that
// has settled them alone takes only additions to its own, and none for a crop.
func (r *regions) adopt(_ fleet.NodeID, mate sizesByView) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for key, theirs := range mate {
		own := r.usual[key].after(theirs.Accepted)
		if own.Accepted.After(theirs.Accepted) || own.settled() && (!theirs.settled() || !own.Adopted && (theirs.Cropped || !theirs.includes(own))) {
			continue
		}
		if theirs.settled() && !own.settled() {
			own.Adopted = true
			if own.openUntil == 0 {
				own.Sizes = nil
			}
		}
		r.set(key, own.with(theirs.Sizes...))
	}
}

func (r *regions) known() sizesByView {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.usual)
}

// learning reports whether the node would still take any size for some input.
func (r *regions) learning() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r.known())), func(u usualSizes) bool { return u.takesAnySize(r.now()) })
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

// askAgainIn is the pause before a line mate is asked for its sizes although neither side has news.
func (r *regions) askAgainIn() time.Duration {
	if r.learning() {
		return askSizesSooner
	}
	return askSizesEvery
}

// frameSizes shares them with the line, so that a standby knows them before its first part.
func (n *node) frameSizes() lineFeed[sizesByView] {
	r := n.regions
	return lineFeed[sizesByView]{node: n, path: rpc.PathFrameSizes, news: &r.news, own: r.known, hear: r.adopt, repeat: r.askAgainIn}
}
