// Package traffic plays a fleet's camera stations and quality labs. Stations are open-loop: parts come when they are due,
// however slow the nodes are. Labels come late, for some parts only, and mostly for those that were rejected.
package traffic

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/maphash"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/oip"
)

// Plant says where one plant's parts and labels go.
type Plant struct {
	ID    fleet.PlantID `json:"id"`
	Lines []Line        `json:"lines"`
	// Agents are the site agents, as host:port or as https URLs. A plant without any gets no labels.
	Agents     []string `json:"agents"`
	LabelToken string   `json:"label_token"`
}

// Line is the nodes that share the same cameras.
type Line struct {
	ID    fleet.LineID `json:"id"`
	Nodes []Node       `json:"nodes"`
	// Cameras has each camera's products, by model name. It begins with the first. Without any, one camera asks for the default name.
	Cameras [][]fleet.ModelName `json:"cameras,omitempty"`
}

// Node is a node and the URL of its camera port.
type Node struct {
	ID  fleet.NodeID `json:"id"`
	URL string       `json:"url"`
}

// Options describe the traffic. Start from Defaults.
type Options struct {
	Plants []Plant
	// CA is the path of the cluster's CA certificate. Only labels need it.
	CA string
	// Rate is the mean number of parts a second at a line's first camera. The second has half as many, the third a third, and so on.
	Rate float64
	// Spread makes lines uneven: their rates lie between Rate*(1-Spread) and Rate*(1+Spread).
	Spread     float64
	ImageSize  int
	DefectRate float64
	// Occurs, if set, shapes the defects: a defective part for whose id it is false gives way to another defective one.
	// A simulated model goes by the id, so this can make the defects that one version misses more common.
	Occurs func(part string) bool
	// Image, if set, draws each part. Otherwise images are ImageSize bytes that only a simulated model can judge.
	Image func(defective bool) oip.Tensor
	// Deadline is the time from when a part is due within which its verdict is wanted.
	Deadline time.Duration
	// Rejects and Passes say how parts with each verdict get labels. A part marked reinspect always gets one, as soon as a reject.
	Rejects, Passes Labelling
	// Thin, if set, says when lines carry only one part in ten.
	Thin func() bool
	// Schedule, if set, changes over the cameras that have several products.
	Schedule Schedule
}

// Labelling is the share of parts that get a label, and the time from their verdict to it.
type Labelling struct {
	Share float64
	Delay time.Duration
}

// Defaults returns the options of an ordinary day, with defects and labels frequent enough for gates to decide in minutes.
func Defaults() Options {
	return Options{
		Rate: 40, ImageSize: 1000, DefectRate: 0.05, Deadline: fleet.DefaultSettings().VerdictDeadline,
		Rejects: Labelling{Share: 0.9, Delay: time.Second}, Passes: Labelling{Share: 0.25, Delay: 3 * time.Second},
	}
}

const (
	maxRate      = 10_000
	maxImageSize = oip.MaxBody / 2
)

// Check reports what is wrong with the options.
func (o Options) Check() error {
	isShare := func(x float64) bool { return x >= 0 && x <= 1 }
	switch {
	case !(o.Rate >= 0.001 && o.Rate <= maxRate):
		return fmt.Errorf("the rate must be from 0.001 to %d parts a second", maxRate)
	case !(o.Spread >= 0 && o.Spread <= 0.99):
		return errors.New("the spread must be from 0 to 0.99")
	case o.ImageSize < 1 || o.ImageSize > maxImageSize:
		return fmt.Errorf("the image size must be from 1 to %d bytes", maxImageSize)
	case !isShare(o.DefectRate) || !isShare(o.Rejects.Share) || !isShare(o.Passes.Share):
		return errors.New("the defect rate and the shares of labelled parts must be from 0 to 1")
	case o.Deadline <= 0 || o.Rejects.Delay < 0 || o.Passes.Delay < 0:
		return errors.New("the deadline must be positive, and label delays cannot be negative")
	}
	return nil
}

// Run sends traffic until ctx ends, then waits for the parts that are under way and returns nil.
// No observer is called after that. Labels that were not yet due are never sent.
func Run(ctx context.Context, options Options, observers ...Observer) error {
	if err := options.Check(); err != nil {
		return err
	}
	f := &factory{Options: options, observers: observers, name: rand.Text()[:8], seed: maphash.MakeSeed()}
	f.good, f.defective = image('G', options.ImageSize), image('D', options.ImageSize)
	var runs []func(context.Context)
	lines := 0
	for _, plant := range options.Plants {
		labeller, err := f.newLabeller(plant)
		if err != nil {
			return fmt.Errorf("plant %s: %w", plant.ID, err)
		}
		runs = append(runs, labeller.run)
		for _, line := range plant.Lines {
			cameras, err := f.newCameras(line, lines, labeller)
			if err != nil {
				return fmt.Errorf("line %s: %w", line.ID, err)
			}
			for _, camera := range cameras {
				runs = append(runs, camera.run)
			}
			lines++
		}
	}
	if lines == 0 {
		return errors.New("there is no line to send parts to")
	}
	var group sync.WaitGroup
	for _, run := range runs {
		group.Go(func() { run(ctx) })
	}
	group.Wait()
	return nil
}

// factory is what all cameras and labellers of one run share.
type factory struct {
	Options
	observers []Observer
	// name keeps part ids apart from those of other runs.
	name            string
	seed            maphash.Seed
	good, defective oip.Tensor
}

// isDefective is the truth about a part. Nothing in the system under test can derive it from the id.
func (f *factory) isDefective(part string) bool {
	return float64(maphash.String(f.seed, part)>>11)/(1<<53) < f.DefectRate
}

// ImageMark follows the first byte of every image that is long enough, so that a check can look for leaked images.
const ImageMark = "<kestrel-lab-image>"

func image(first byte, size int) oip.Tensor {
	data := make([]byte, size)
	_, _ = rand.Read(data) // never fails
	copy(data, string(first)+ImageMark)
	return oip.Bytes(data)
}
