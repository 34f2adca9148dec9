package bench

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/modelstore"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

// A line of a fleet with model names lists up to so many, and has up to so many in use.
const listedNames, mostInUse = 100, 8

// listing returns the names of one of the fleet's lines, of which it uses the first. A few are common and most are rare:
// all lines share the default name, each quarter of them their second, each sixteenth their third, and so on.
func listing(line, lines, names int) []fleet.ModelName {
	listed, next := []fleet.ModelName{""}, 0
	for groups := 4; len(listed) < min(listedNames, names+1); groups = min(4*groups, lines) {
		switch {
		case len(listed) < mostInUse:
			next = line*groups/lines*names/groups + len(listed)
		case len(listed) == mostInUse:
			next += 5 * (line % 25) // so that a plant has over twice as many names as a line
		}
		for slices.Contains(listed, nameOf(next%names)) {
			next++
		}
		listed = append(listed, nameOf(next%names))
	}
	return listed
}

func nameOf(number int) fleet.ModelName { return fleet.ModelName(fmt.Sprintf("m%04d", number)) }

// inUse returns how many of its names the line at a place of its plant's roster runs.
func inUse(place int, line fleet.Line) int { return min(len(line.Names()), 1+place%mostInUse) }

// publishAll publishes one version of each of the names.
func (s *session) publishAll(ctx context.Context, names map[plan.Version]fleet.ModelName) error {
	const atOnce = 16
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for v, name := range names {
		group.Go(func() error {
			defer os.RemoveAll(s.modelDir(v))
			if err := runtime.WriteSim(s.modelDir(v), model(v, 0), s.Size); err != nil {
				return err
			}
			upload, err := modelstore.Scan(s.modelDir(v))
			if err == nil {
				_, err = s.hq.PublishAs(ctx, v, upload, api.PublishRequest{Model: plan.Model{Name: name}}, nil)
			}
			return err
		})
	}
	return group.Wait()
}

// sideRollout stays in its only wave while others are measured.
type sideRollout struct {
	name    fleet.ModelName
	version plan.Version
	lines   []string
}

// sideRollouts returns so many of uneven size. In a fleet with model names each has a name, on all the lines that run it.
// Otherwise they share the lines of the fleet's second half, and the k-th has a k-th as many as the first.
func sideRollouts(f *fleet.File, count int) (all []sideRollout, err error) {
	var running []fleet.ModelName
	var spare []string
	runOn := map[fleet.ModelName][]string{}
	for i, p := range f.Plants {
		for place, line := range p.Lines {
			if i > len(f.Plants)/2 {
				spare = append(spare, string(line.ID))
			}
			for _, name := range line.Names()[1:inUse(place, line)] {
				if runOn[name] == nil {
					running = append(running, name)
				}
				runOn[name] = append(runOn[name], string(line.ID))
			}
		}
	}
	if len(running) >= count {
		slices.SortStableFunc(running, func(a, b fleet.ModelName) int { return len(runOn[b]) - len(runOn[a]) })
		for i := range count {
			// Ranks grow with the square, so the busiest names are all among them.
			name := running[max(i, i*i*len(running)/(count*count))]
			all = append(all, sideRollout{name, lab.VersionOf(name, 2), runOn[name]})
		}
		return all, nil
	}
	if len(running) > 0 || len(spare) < count {
		return nil, lab.BadInput("the fleet has too few lines or names in use for %d rollouts", count)
	}
	harmonic, shared := 0.0, float64(len(spare)-count)
	for k := range count {
		harmonic += 1 / float64(k+1)
	}
	for k := range count {
		size := 1 + int(shared/harmonic/float64(k+1))
		all, spare = append(all, sideRollout{"", plan.Version(fmt.Sprint("side", k+1)), spare[:size]}), spare[size:]
	}
	return all, nil
}

// startSides starts so many side rollouts, and returns the lines that they keep from another of the default name.
func (s *session) startSides(ctx context.Context, count int) (busy []string, err error) {
	sides, err := sideRollouts(s.whole, count)
	if err != nil {
		return nil, err
	}
	if err := s.AwaitWhole(ctx); err != nil {
		return nil, err
	}
	s.settingUp.Lock()
	defer s.settingUp.Unlock()
	// HQ keeps only a few untried versions of a name.
	const atOnce = 8
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, r := range sides {
		group.Go(func() error {
			if err := s.publishAll(ctx, map[plan.Version]fleet.ModelName{r.version: r.name}); err != nil {
				return err
			}
			text := fmt.Sprintf("version: %s\nwaves: [{on: [%s]}]\ngate: {min_soak: 24h}\n", r.version, strings.Join(r.lines, ", "))
			_, err := s.hq.Start(ctx, api.File{Name: "rollout.yaml", Text: text}, api.Options{})
			return err
		})
		if r.name == "" {
			busy = append(busy, r.lines...)
		}
	}
	return busy, group.Wait()
}
