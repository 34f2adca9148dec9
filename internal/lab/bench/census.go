package bench

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

// Census accounts for every node in a rollback, those that no camera watches included.
// Its times count from the start of the command.
type Census struct {
	// LastSwitchMS is when the last node left the version, by the nodes' own logs. Only shared processes have it.
	LastSwitchMS float64 `json:"last_switch_ms,omitempty"`
	// ConfirmedMS is when HQ was seen to have every node's confirmation.
	ConfirmedMS float64 `json:"confirmed_ms"`
	// Asked is the number of nodes without traffic. Each was then sent a part, and judged it with the good version.
	Asked int `json:"asked"`
}

func (c Census) String() string {
	text := fmt.Sprintf("HQ had every confirmation after %.0f ms, %d more nodes asked afterwards", c.ConfirmedMS, c.Asked)
	if c.LastSwitchMS > 0 {
		text = fmt.Sprintf("last switch after %.0f ms, %s", c.LastSwitchMS, text)
	}
	return text
}

// thinTraffic keeps the share of lines that the setup asks for, spread evenly over the fleet, and notes the other lines' nodes.
func (r *rig) thinTraffic(options traffic.Options) traffic.Options {
	r.quiet = map[fleet.NodeID]string{}
	index := 0
	for i := range options.Plants {
		options.Plants[i].Lines = slices.DeleteFunc(options.Plants[i].Lines, func(line traffic.Line) bool {
			// Steps of the golden ratio cannot fall into step with the pattern of line sizes.
			_, place := math.Modf(float64(index) * math.Phi)
			index++
			quiet := place > 1-r.Quiet && string(line.ID) != extraLineOf(line.ID.Plant())
			for _, node := range line.Nodes {
				if quiet {
					r.quiet[node.ID] = node.URL
				}
			}
			return quiet
		})
	}
	return options
}

// awaitQuietNodes waits until HQ sees the nodes without traffic serve the version too.
func (r *rig) awaitQuietNodes(ctx context.Context, version plan.Version) error {
	if len(r.quiet) == 0 {
		return nil
	}
	want := len(r.quiet) + len(r.nodes())
	return r.AwaitFleet(ctx, r.patience(), func(s api.FleetView) error {
		if got := s.Totals.Serving[version]; got < want {
			return fmt.Errorf("HQ sees %d of %d nodes serve %s", got, want, version)
		}
		return nil
	})
}

// takeCensus follows a rollback that began at start. It returns nil if the cameras see every node anyway.
func (r *rig) takeCensus(ctx context.Context, bad plan.Version, start time.Duration) (*Census, error) {
	if len(r.quiet) == 0 && !r.ShareProcesses {
		return nil, nil
	}
	began := time.Now().Add(start - clock.Now())
	if err := r.awaitConfirmed(ctx, bad); err != nil {
		return nil, err
	}
	census := &Census{ConfirmedMS: milliseconds(clock.Now() - start), Asked: len(r.quiet)}
	if err := r.askQuietNodes(ctx, "after-"+string(bad)); err != nil || !r.ShareProcesses {
		return census, err
	}
	return census, lab.Await(ctx, time.Minute, func(context.Context) error {
		moments, err := r.Departures(bad)
		if want := len(r.quiet) + len(r.nodes()); err == nil && len(moments) != want {
			return fmt.Errorf("the logs show %d departures from %s, and %d nodes served it", len(moments), bad, want)
		}
		if err == nil {
			census.LastSwitchMS = milliseconds(slices.MaxFunc(moments, time.Time.Compare).Sub(began))
		}
		return err
	})
}

func (r *rig) awaitConfirmed(ctx context.Context, bad plan.Version) error {
	hq, err := r.HQ()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	var progress api.RollbackStatus
	for progress, err = range hq.WatchRollback(ctx, bad) {
		if err == nil && progress.Done {
			return nil
		}
	}
	return fmt.Errorf("wait for every node to confirm: %w", err)
}

func (r *rig) askQuietNodes(ctx context.Context, part string) error {
	const atOnce = 16
	request, err := oip.NewRequest(part, oip.Bytes([]byte("G")))
	if err != nil {
		return err
	}
	transport := &http.Transport{DisableKeepAlives: true, ResponseHeaderTimeout: time.Minute}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for node, url := range r.quiet {
		group.Go(func() error {
			verdict, err := request.Send(ctx, transport, url)
			if err != nil {
				return fmt.Errorf("ask %s: %w", node, err)
			}
			if plan.Version(verdict.Version) != lab.FirstVersion {
				return fmt.Errorf("%s has confirmed the rollback, and judges with %s", node, verdict.Version)
			}
			return nil
		})
	}
	return group.Wait()
}
