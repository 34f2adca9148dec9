package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/plan"
)

func (a *app) historyCommand() *cobra.Command {
	var limit uint
	var search string
	cmd := &cobra.Command{
		Use:   "history [VERSION]",
		Short: "Show who changed what, and why",
		Long:  "Shows the audit history, oldest first. With -o json, each of the gate's decisions comes with its evidence.",
		Example: `  kestrel history
  kestrel history --search "p03 cracks"
  kestrel history v2 --limit 0 -o json`,
		Args: arguments(0, 1),
	}
	cmd.Flags().UintVar(&limit, "limit", 100, "show the newest `N` entries; 0 is all")
	cmd.Flags().StringVar(&search, "search", "", "only the entries that have all of these `words`, in any case")
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) (err error) {
		var version plan.Version
		if len(args) > 0 {
			if version, err = plan.ParseVersion(args[0]); err != nil {
				return badInput(err)
			}
		}
		entries, more, err := readHistory(ctx, hq, api.HistoryQuery{Version: version, Search: search, Brief: !a.wantsJSON()}, limit)
		if err != nil {
			return err
		}
		if more {
			a.notef("These are the newest %d entries. --limit 0 shows all.\n", limit)
		}
		return a.show(entries, func(p *page) { drawHistory(p, entries) })
	})
	return cmd
}

// readHistory returns the newest entries, and whether there are older ones.
func readHistory(ctx context.Context, hq *hqclient.Client, query api.HistoryQuery, limit uint) (entries []*api.Entry, more bool, err error) {
	query.Limit = api.MaxPage
	if limit > 0 && limit < api.MaxPage {
		query.Limit = int(limit) + 1
	}
	for {
		older, err := hq.History(ctx, query)
		if err != nil {
			return nil, false, err
		}
		entries = append(older, entries...)
		if limit > 0 && uint(len(entries)) > limit {
			return entries[uint(len(entries))-limit:], true, nil
		}
		if len(older) < query.Limit {
			return append([]*api.Entry{}, entries...), false, nil
		}
		query.Before = older[0].Seq
	}
}

func drawHistory(p *page, entries []*api.Entry) {
	rows := [][]span{header("TIME", "EPOCH", "BY", "WHAT")}
	for _, e := range entries {
		rows = append(rows, []span{faint.of("%s", localTime(e.Time)), plain.of("%d", e.Epoch), plain.of("%s", e.By), plain.of("%s", e.Summary)})
		if e.Reason != "" {
			rows = append(rows, []span{{}, {}, {}, faint.of("reason: %s", e.Reason)})
		}
		// What a recovery did is shown nowhere else, since nobody's command may have caused it. Nor are a rollback's earlier orders.
		if slices.Contains([]api.Action{api.ActionStartHQ, api.ActionRestore, api.ActionBury, api.ActionDiverge, api.ActionMerge}, e.Action) || !e.Ordered.IsZero() {
			for _, detail := range e.Details {
				rows = append(rows, []span{{}, {}, {}, plain.of("  %s", detail)})
			}
		}
	}
	p.table("", rows)
}
