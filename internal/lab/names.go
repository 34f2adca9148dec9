package lab

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
)

// SlotsPerCamera is room for a product's version, its candidate or second opinion, and the next product.
const SlotsPerCamera = 3

// FirstVersionOf returns the version with which a lab begins a model name.
func FirstVersionOf(name fleet.ModelName) plan.Version { return VersionOf(name, 1) }

// VersionOf numbers a model name's versions: v2 for the default name, and shaft-v2 for shaft.
func VersionOf(name fleet.ModelName, number int) plan.Version {
	if name == "" {
		return plan.Version(fmt.Sprintf("v%d", number))
	}
	return plan.Version(fmt.Sprintf("%s-v%d", name, number))
}

// camerasOf gives a line as many cameras as its smallest node has room for, and deals its names out to them in turn.
func camerasOf(line fleet.Line) [][]fleet.ModelName {
	count := len(line.Models)
	for _, node := range line.Nodes {
		count = min(count, max(1, node.Budget()/SlotsPerCamera))
	}
	cameras := make([][]fleet.ModelName, count)
	for i, name := range line.Models {
		cameras[i%count] = append(cameras[i%count], name)
	}
	return cameras
}

// publishFirsts publishes the first version of each further model name, and returns them.
func (l *Lab) publishFirsts(ctx context.Context) (versions []plan.Version, err error) {
	const atOnce = 8
	client, err := l.HQ()
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, name := range slices.Sorted(maps.Keys(l.firsts)) {
		if name == "" {
			continue
		}
		versions = append(versions, FirstVersionOf(name))
		group.Go(func() error {
			upload, err := modelstore.Scan(l.firsts[name])
			if err == nil {
				_, err = client.PublishAs(ctx, FirstVersionOf(name), upload, api.PublishRequest{Model: plan.Model{Name: name}}, nil)
			}
			if err != nil {
				return fmt.Errorf("publish %s: %w", FirstVersionOf(name), err)
			}
			return nil
		})
	}
	return versions, group.Wait()
}
