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

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/watch"
)

const (
	regionsFile   = "regions.json"
	regionsFormat = 1
	// learningFrames is how many frames show which sizes the line's cameras send.
	learningFrames = 100
	// maxUsualSizes is the most sizes that they may have had, for another to be unusual.
	maxUsualSizes = 4
)

// regions notices a camera that has lost its region of interest, for models that crop and do not state their frames' size.
// A crop is right for only one size, and in another it can show the belt. The sizes are saved, since the power cut that
// resets a camera restarts the node too.
type regions struct {
	path    string
	learned watch.Value[int]

	mu sync.Mutex
	// usual has what is known for each crop, so that versions with the same one share it.
	usual map[string]usualSizes
}

type usualSizes struct {
	Frames int      `json:"frames"`
	Sizes  []string `json:"sizes"`
}

func openRegions(path string) *regions {
	r := &regions{path: path, usual: map[string]usualSizes{}}
	if err := durable.Load(path, regionsFormat, &r.usual); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the usual sizes of frames, and will learn them again", "error", err)
	}
	return r
}

// check learns from a part, or says why it is unusual.
func (r *regions) check(model fleet.ModelName, crops []runtime.Crop) (doubt error) {
	for _, crop := range crops {
		region, size := crop.Region.String(), fmt.Sprintf("%dx%d", crop.Frame.X, crop.Frame.Y)
		if model != "" {
			region = string(model) + " " + region // another name has another camera
		}
		if usual := r.learn(region, size); len(usual) <= maxUsualSizes && !slices.Contains(usual, size) {
			doubt = fmt.Errorf(`the image has %s pixels, and the model's "crop" has been cut from %v: the camera may have lost its region of interest; `+
				`if the new size is right, publish the model with its "frame"`, size, usual)
		}
	}
	return doubt
}

func (r *regions) learn(region, size string) (usual []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.usual[region]
	if known.Frames >= learningFrames {
		return known.Sizes
	}
	if !slices.Contains(known.Sizes, size) {
		known.Sizes = append(known.Sizes, size)
	}
	known.Frames++
	r.usual[region] = known
	if known.Frames == learningFrames {
		count, _ := r.learned.Get()
		r.learned.Set(count + 1)
	}
	return known.Sizes
}

// run saves what has been learned, until ctx ends.
func (r *regions) run(ctx context.Context) {
	r.learned.Follow(ctx, func(_ context.Context, count int) {
		if count == 0 {
			return
		}
		r.mu.Lock()
		usual := maps.Clone(r.usual)
		r.mu.Unlock()
		if err := durable.Save(r.path, regionsFormat, usual); err != nil {
			slog.Warn("cannot save the usual sizes of frames, and will learn them again after a restart", "error", err)
		}
	})
}
