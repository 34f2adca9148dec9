package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/platform/prose"
)

func (a *app) freezeCommands() []*cobra.Command {
	freeze := &cobra.Command{
		Use:   "freeze",
		Short: "Keep every wave from beginning",
		Long: `No wave begins and no version is promoted until 'kestrel fleet unfreeze'. Rollouts can still be started, and plants download their models.
Lines that have a candidate keep it, and its gate keeps watching. A rollback never waits.`,
		Example: `  kestrel fleet freeze --reason "customer audit until Friday"`,
		Args:    arguments(0, 0),
	}
	unfreeze := &cobra.Command{Use: "unfreeze", Short: "End a freeze", Example: "  kestrel fleet unfreeze", Args: arguments(0, 0)}
	for cmd, frozen := range map[*cobra.Command]bool{freeze: true, unfreeze: false} {
		options := changeFlags(cmd, frozen)
		cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, _ []string) error {
			return a.showChange(hq.SetFrozen(ctx, frozen, options()))
		})
	}
	return []*cobra.Command{freeze, unfreeze}
}

func drawFreeze(p *page, f *api.Freeze) {
	if f != nil {
		p.line(wary.of("Frozen by %s since %s: %s", f.By, localTime(f.Since), oneLine(f.Reason)))
	}
}

// drawSchedule gives one row to the plants in which a wave begins at the same time.
func drawSchedule(p *page, waves []api.WavePreview) {
	var rows [][]span
	for i, w := range waves {
		var times []string
		plants := map[string][]fleet.PlantID{}
		for _, start := range slices.SortedStableFunc(slices.Values(w.Begins), func(a, b api.PlantStart) int { return a.At.Compare(b.At) }) {
			at := fleet.Calendar{Zone: start.Zone}.In(start.At).Format(api.WindowTime)
			if plants[at] == nil {
				times = append(times, at)
			}
			plants[at] = append(plants[at], start.Plant)
		}
		for _, at := range times {
			rows = append(rows, cells(i+1, at, prose.List(plants[at], 6)))
		}
	}
	if len(rows) > 0 {
		p.section(append([][]span{header("WAVE", "BEGINS", "IN")}, rows...), strong.of("Change windows"), faint.of("  the earliest beginning, on each plant's clocks"))
	}
}
