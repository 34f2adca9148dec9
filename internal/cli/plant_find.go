package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"kestrel/internal/plant/part"
)

func (a *app) plantFindCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "find PART",
		Short: "Show every verdict and label that a part has had",
		Long: `Searches all of the plant's records for the id, on any line. It exits with status 3 if records may be missing,
as when it finds none and some have expired, and otherwise with 1 if there is no verdict.`,
		Example: "  kestrel plant find A-1041",
		Args:    arguments(1, 1),
		RunE: a.inPlant(func(ctx context.Context, client *plantClient, args []string) error {
			history, err := client.history(ctx, args[0])
			if err != nil {
				return err
			}
			if err := a.show(history, func(p *page) { drawPart(p, history) }); err != nil {
				return err
			}
			for _, gap := range history.Gaps {
				a.notef("gap: %s\n", gap)
			}
			switch {
			case len(history.Gaps) > 0:
				return outcomeUnknown(errors.New("the records have gaps, so verdicts or labels may be missing"))
			case !slices.ContainsFunc(history.Verdicts, func(v part.Verdict) bool { return v.Version != "" }):
				return fmt.Errorf("the plant has no verdict on %q, which does not make the part safe: check the id", history.Part)
			}
			return nil
		}),
	}
}

func (c *plantClient) history(ctx context.Context, id string) (part.History, error) {
	trace, err := c.trace(ctx, part.QueryOfPart(id))
	if err != nil {
		return part.History{}, err
	}
	defer trace.Close()
	history, err := trace.History(func(agent, path string) (io.ReadCloser, error) {
		return c.open(ctx, agent, http.MethodGet, path, nil)
	})
	return history, outcomeUnknown(err)
}

func drawPart(p *page, h part.History) {
	if len(h.Verdicts) > 0 {
		rows := [][]span{header("JUDGED", "NODE", "MODEL", "VERSION", "VERDICT", "SCORE", "SECOND OPINION")}
		for _, v := range h.Verdicts {
			second := "-"
			if v.Other != "" {
				second = fmt.Sprintf("%s by %s", v.Second, v.Other)
			}
			rows = append(rows, cells(localTime(v.Time), v.Node, v.Model, cmp.Or(v.JudgedBy(), "-"), v.Verdict, cmp.Or(v.Score, "-"), second))
		}
		if !slices.ContainsFunc(h.Verdicts, func(v part.Verdict) bool { return v.Model != "" }) {
			dropColumn(rows, 2)
		}
		p.table("", rows)
		for i, v := range h.Verdicts {
			if v.Part != "" {
				p.line(plain.of("Verdict %d is on the id %q.", i+1, v.Part))
			}
		}
	}
	if h.More {
		p.line(plain.of("These are the latest %d of more.", len(h.Verdicts)))
	}
	if len(h.Labels) > 0 {
		rows := [][]span{header("LABELLED", "LINE", "MODEL", "KIND", "RESULT", "CLASS", "JUDGED", "BY", "INSPECTOR")}
		for _, l := range h.Labels {
			judged := "-"
			if !l.Judged.IsZero() {
				judged = localTime(l.Judged)
			}
			rows = append(rows, cells(localTime(l.ReceivedAt()), l.Line, cmp.Or(oneLine(l.Model), "all"), l.Kind(), l.Result(), cmp.Or(oneLine(l.Class), "-"),
				judged, cmp.Or(oneLine(l.By), "-"), cmp.Or(oneLine(l.Inspector), "-")))
		}
		if !slices.ContainsFunc(h.Labels, func(l part.Label) bool { return l.Model != "" }) {
			dropColumn(rows, 2)
		}
		p.gap()
		p.table("", rows)
	}
}
