package node

import (
	"cmp"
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
	// askSizesEvery is how soon a node hears of its mates' new sizes. One that is still learning asks sooner.
	askSizesEvery  = time.Minute
	askSizesSooner = time.Second
	// justNow is less than a camera takes to restart, so no frame with its region is this close to one without.
	justNow = 2 * askSizesSooner
)

// regions notices a camera that has lost its region of interest, for models that do not state their frames' size. In the
// whole sensor, a crop can show the belt, and resizing shrinks a defect away. The sizes are saved, since the power cut that
// resets a camera restarts the node too.
type regions struct {
	path    string
	now     func() time.Duration
	learned watch.Value[int]

	mu       sync.Mutex
	usual    sizesByView
	accepted map[fleet.ModelName]time.Time
	// wasOnLine says that the node has not come with an empty disk.
	wasOnLine bool
	mates     map[fleet.NodeID]matesSizes
}

// matesSizes is a mate's last answer, or zero if it has given none.
type matesSizes struct {
	heard time.Duration
	sizes sizesByView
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
	r := &regions{path: path, now: clock.Now, usual: sizesByView{}, accepted: map[fleet.ModelName]time.Time{}, mates: map[fleet.NodeID]matesSizes{}}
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
	key, size, crops, now := viewKey(model, view), frameSize(view.Frame), !view.Crop.Empty(), r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	known, found := r.usual[key]
	if !found && crops {
		known = r.usual[viewKey(model, runtime.View{Crop: view.Crop})] // release 4 saved them without the input's name
	}
	// A crop is right for only the sizes that it was made for, which a plant's people cannot vouch for.
	if !crops {
		known = known.after(r.accepted[model])
	}
	if view.Stated || known.learning() && (!known.Adopted || known.admits(size, crops) || r.matesCamerasGoOn(key, known.doubtedAt, now)) {
		known = known.with(size)
		known.Frames = min(known.Frames+1, learningFrames)
		r.set(key, known)
	}
	if known.admits(size, crops) {
		known.usualAt = now
	} else {
		known.doubtedAt = now
	}
	r.usual[key] = known
	return known
}

// matesCamerasGoOn tells another camera, which adds a size to the line, from a lost region, which replaces one. Every mate
// must answer. Since this node's last doubt, none may have had one, and each that has a camera must have had a usual frame.
func (r *regions) matesCamerasGoOn(key string, doubtedAt, now time.Duration) (goOn bool) {
	since := min(cmp.Or(doubtedAt, now), now-justNow)
	for _, mate := range r.mates {
		theirs := mate.sizes[key]
		happened := func(ago *time.Duration) bool { return ago != nil && mate.heard-*ago > since }
		if now-mate.heard > justNow || happened(theirs.DoubtedAgo) || !theirs.learning() && !happened(theirs.UsualAgo) {
			return false
		}
		goOn = goOn || happened(theirs.UsualAgo)
	}
	return goOn
}

// set has the sizes saved if they are news. It needs r.mu.
func (r *regions) set(key string, known usualSizes) {
	before := r.usual[key]
	r.usual[key] = known
	if known.settled() && (!before.settled() || before.learning() != known.learning() || !slices.Equal(before.Sizes, known.Sizes)) {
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

// adopt hears a line mate. What a mate has settled replaces what this node has not, since its own first frames may be a
// faulty camera's. Otherwise they pool their sizes, since each may have its own camera, unless both settled them alone.
func (r *regions) adopt(id fleet.NodeID, mate sizesByView) {
	r.mu.Lock()
	defer r.mu.Unlock()
	joinsLater := !r.wasOnLine && r.mates[id].heard == 0
	r.mates[id] = matesSizes{r.now(), mate}
	for key, theirs := range mate {
		own := r.usual[key].after(theirs.Accepted)
		if own.Accepted.After(theirs.Accepted) || own.settled() && (!theirs.settled() || !own.Adopted && !theirs.includes(own)) {
			continue
		}
		if theirs.settled() && !own.settled() {
			own.Adopted = true
			if own.Accepted.IsZero() {
				own.Sizes = nil
			}
		}
		// The camera of the node that it replaces may have lost its region, while all the mates' cameras go on.
		if joinsLater && !theirs.learning() {
			own.Frames = learningFrames
		}
		r.set(key, own.with(theirs.Sizes...))
	}
}

// expect says which mates must answer.
func (r *regions) expect(mates map[fleet.NodeID]string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.mates
	r.mates = map[fleet.NodeID]matesSizes{}
	for id := range mates {
		r.mates[id] = before[id]
	}
}

func (r *regions) known() sizesByView {
	r.mu.Lock()
	defer r.mu.Unlock()
	ago := func(at time.Duration) *time.Duration {
		if at == 0 {
			return nil
		}
		return new(r.now() - at)
	}
	known := sizesByView{}
	for key, usual := range r.usual {
		usual.UsualAgo, usual.DoubtedAgo = ago(usual.usualAt), ago(usual.doubtedAt)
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
		if clock.Now() < due && !slices.ContainsFunc(slices.Collect(maps.Values(n.regions.known())), usualSizes.learning) {
			continue
		}
		due = clock.Now() + askSizesEvery
		n.mu.Lock()
		mates := n.rules.MatesInService()
		n.mu.Unlock()
		n.regions.expect(mates)
		callMates(ctx, n, mates, rpc.PathFrameSizes, n.regions.adopt)
	}
}
