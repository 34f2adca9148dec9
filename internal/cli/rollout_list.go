package cli

import (
	"context"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/ui/words"
)

func (a *app) rolloutListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the rollouts, those that wait for a person first",
		Long:  "Gives a row to each rollout that is under way, and to the latest twenty that have ended.",
		Args:  arguments(0, 0),
		RunE: a.atHQ(func(ctx context.Context, hq *hqclient.Client, _ []string) error {
			status, err := hq.Status(ctx, fleet.Everything)
			if err != nil {
				return err
			}
			rollouts := words.ByUrgency(status.Rollouts)
			return a.show(rollouts, func(p *page) {
				if trouble := noted(words.HQ(status)); trouble.text != "" {
					p.line(trouble)
				}
				rolloutTable(p, rollouts)
			})
		}),
	}
}

func rolloutTable(p *page, rollouts []api.RolloutStatus) {
	rows := [][]span{header("VERSION", "MODEL", "STATE", "WAVE", "LEFT", "")}
	for _, r := range rollouts {
		why := plain.of("%s", r.Reason)
		if r.NeedsPerson != "" {
			why = wary.of("waits for a person: %s", r.NeedsPerson)
		}
		rows = append(rows, []span{
			plain.of("%s", r.Version), plain.of("%s", r.Model), noted(words.Phase(r.State)), plain.of("%d/%d", r.Wave, len(r.Waves)),
			faint.of("%s", words.Left(r.Left)), why,
		})
	}
	p.table("", rows)
}
