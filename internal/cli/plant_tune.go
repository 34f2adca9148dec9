package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// tunedPeriod is how far back a threshold is tried by default.
const tunedPeriod = 7 * 24 * time.Hour

func (a *app) plantTuneCommand() *cobra.Command {
	var t part.Tuning
	var from, to string
	cmd := &cobra.Command{
		Use:   "tune VERSION --reject-above SCORE",
		Short: "Show what another threshold would have done to last week's parts",
		Long: `Holds the scores that the version gave in this plant against another threshold, and counts the rejects before and after:
of all verdicts, and of the parts with labels. It changes nothing, and its figures stay in the plant.
It exits with status 3 if records or labels may be missing.`,
		Example: "  kestrel plant tune v2 --line l01 --reject-above 0.45",
		Args:    arguments(1, 1),
	}
	threshold := func(name, usage string, into **float32) {
		cmd.Flags().Func(name, usage, func(text string) error {
			score, err := strconv.ParseFloat(text, 32)
			if err != nil || math.IsNaN(score) || math.IsInf(score, 0) {
				return errors.New("give a number such as 0.45")
			}
			*into = new(float32(score))
			return nil
		})
	}
	threshold("reject-above", "reject this `score` and any higher", &t.RejectAbove)
	threshold("reject-below", "reject this `score` and any lower", &t.RejectBelow)
	cmd.Flags().StringVar(&t.Line, "line", "", "only this production line")
	cmd.Flags().StringVar(&from, "from", "", "only parts judged at or after this time; by default a week before --to")
	cmd.Flags().StringVar(&to, "to", "", "only parts judged up to the end of this day, minute or second")
	cmd.RunE = a.inPlant(func(ctx context.Context, client *plantClient, args []string) error {
		var faults [3]error
		t.Version, faults[0] = plan.ParseVersion(args[0])
		t.From, t.To, faults[1] = part.ParseRange("--from", from, "--to", to)
		if (t.RejectAbove == nil) == (t.RejectBelow == nil) {
			faults[2] = errors.New("give one of --reject-above and --reject-below")
		}
		if err := errors.Join(faults[:]...); err != nil {
			return badInput(err)
		}
		t.From = cmp.Or(t.From, cmp.Or(t.To, time.Now()).Add(-tunedPeriod))
		tuned, err := client.tune(ctx, t)
		if err != nil {
			return err
		}
		for _, gap := range tuned.Gaps {
			a.notef("gap: %s\n", gap)
		}
		if len(tuned.Lines)+len(tuned.Gaps) == 0 {
			return fmt.Errorf("the plant has no score that %s gave there since %s", t.Version, localTime(t.From))
		}
		if err := a.show(tuned, func(p *page) { drawTuned(p, tuned) }); err != nil || len(tuned.Gaps) == 0 {
			return err
		}
		return outcomeUnknown(errors.New("the records have gaps, so the figures may lack verdicts or labels"))
	})
	return cmd
}

func (c *plantClient) tune(ctx context.Context, t part.Tuning) (tuned part.Tuned, _ error) {
	body, err := json.Marshal(t)
	if err != nil {
		return tuned, badInput(err)
	}
	if _, err := c.soundAgent(ctx); err != nil { // which is then asked first
		return tuned, err
	}
	resp, err := c.do(ctx, http.MethodPost, part.PathTune, body)
	if err != nil {
		return tuned, err
	}
	defer resp.Body.Close()
	if err := json.NewDecoder(resp.Body).Decode(&tuned); err != nil {
		return tuned, outcomeUnknown(fmt.Errorf("the site agent's answer was cut short: %w", err))
	}
	return tuned, nil
}

func drawTuned(p *page, tuned part.Tuned) {
	change := func(r part.Rejects) string { return fmt.Sprintf("%d -> %d of %d", r.Before, r.After, r.Total) }
	rows := [][]span{header("LINE", "ALL REJECTS", "DEFECTS CAUGHT", "GOOD PARTS REJECTED", "ESCAPED THE LINE")}
	for _, l := range tuned.Lines {
		escaped := part.Rejects{Total: l.Stopped.Total, Before: l.Stopped.Total - l.Stopped.Before, After: l.Stopped.Total - l.Stopped.After}
		rows = append(rows, cells(l.Line, change(l.Verdicts), change(l.Defective), change(l.Good), change(escaped)))
	}
	p.table("", rows)
	p.gap()
	p.line(plain.of("The last three columns count only labelled parts. Labs label few passes, so further rejects show mostly in the first."))
	for _, l := range tuned.Lines {
		if l.Unlike {
			p.line(wary.of("On %s the version rejects the other way round, or has a threshold for each class, so these figures do not say what tuning it would do.", l.Line))
		}
	}
}
