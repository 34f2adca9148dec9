package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"net/url"
	"slices"

	"github.com/spf13/cobra"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/platform/prose"
)

func (a *app) plantWatchCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "watch [LINE]",
		Short: "Show each line's alarms and last challenge, or one line's record of them",
		Long: `Each line is compared with its own past: its frames, its scores, its rejects and its audits.
With a line, this also lists its challenges, and what people have accepted there.`,
		Example: "  kestrel plant watch\n  kestrel plant watch l03 -o json",
		Args:    arguments(0, 1),
		RunE: a.inPlant(func(ctx context.Context, client *plantClient, args []string) error {
			path := linewatch.PathWatch
			if len(args) > 0 {
				line, err := client.qualify(ctx, args[0], "PLANT/LINE")
				if err != nil {
					return err
				}
				path += "?" + url.Values{"line": {line}}.Encode()
			}
			var views []linewatch.View
			if err := client.call(ctx, http.MethodGet, path, nil, &views); err != nil {
				return err
			}
			return a.show(views, func(p *page) { drawWatches(p, views, len(args) > 0) })
		}),
	}
}

func drawWatches(p *page, views []linewatch.View, withLog bool) {
	rows := [][]span{header("LINE", "WATCH", "LAST CHALLENGE")}
	var alarms, log [][]span
	for _, v := range views {
		last := wary.of("none")
		if e, ok := linewatch.LastChallenge(v.Log); ok {
			last = plain.of("%s, %s", localTime(e.Time), e.Outcome())
		}
		for _, e := range v.Log {
			row := []span{faint.of("%s", localTime(e.Time)), plain.of("%s", e.By), plain.of("%s", e.Words()), plain.of("%s", e.Reason)}
			if len(views) > 1 {
				row = slices.Insert(row, 0, plain.of("%s", v.Model))
			}
			log = append(log, row)
		}
		rows = append(rows, []span{plain.of("%s", v.Name()), plain.of("%s", v.State()), last})
		for _, standing := range v.Alarms {
			alarms = append(alarms, []span{alarm.of("%s", v.Name()), plain.of("since %s", localTime(standing.Since)), plain.of("%s", standing.Words())})
		}
	}
	p.table("", alarms)
	p.gap()
	p.table("", rows)
	if withLog && len(log) > 0 {
		slices.Reverse(log)
		p.gap()
		p.table("", log)
	}
}

func (a *app) plantAcceptCommand() *cobra.Command {
	var acceptance linewatch.Acceptance
	cmd := &cobra.Command{
		Use:   "accept LINE",
		Short: "End a line's alarms, and take what it shows now as normal",
		Long: `For a change that was meant, such as a new product or a new light. What was normal before stays so.
The line must go on showing it for a minute and 200 parts, or it counts as a fault that has been repaired.
An alarm for a fault needs no command: it ends once the line has judged a few hundred parts soundly.`,
		Example: `  kestrel plant accept l03 --reason "black-oxide hubs from today"`,
		Args:    arguments(1, 1),
	}
	reason := reasonFlag(cmd, true)
	watchedModelFlag(cmd, &acceptance.Model)
	cmd.Flags().BoolVar(&acceptance.Forget, "forget", false, "drop what was normal before, and learn anew from the next parts")
	cmd.RunE = a.inPlant(func(ctx context.Context, client *plantClient, args []string) error {
		line, err := client.qualify(ctx, args[0], "PLANT/LINE")
		if err != nil {
			return err
		}
		acceptance.Line, acceptance.Reason, acceptance.Key = fleet.LineID(line), *reason, rand.Text()
		var receipt linewatch.Receipt
		if err := client.order(ctx, linewatch.PathAccept, acceptance, &receipt); err != nil {
			return err
		}
		return a.show(receipt, func(p *page) { drawReceipt(p, line, receipt) })
	})
	return cmd
}

func watchedModelFlag(cmd *cobra.Command, model *fleet.ModelName) {
	cmd.Flags().Func("model", "the model's `name`, on a line that has several", func(name string) error { return model.UnmarshalText([]byte(name)) })
}

func drawReceipt(p *page, line string, r linewatch.Receipt) {
	p.line(plain.of("Saved for %s: %s %s.", line, r.By, r.Words()))
	if len(r.Assumed) > 0 {
		p.line(wary.of("%s", r.Assumption()))
	}
	switch {
	case r.OnlyHere:
		p.line(wary.of("Only this site agent has the alarm so far. If it stops, the other may call the line sound: keep it running, or stop the line."))
	case r.Disks < 2:
		p.line(wary.of("That is on the disk of %s so far.", prose.Count(r.Disks, "site agent")))
	}
}

func (a *app) plantChallengeCommand() *cobra.Command {
	var c linewatch.Challenge
	cmd := &cobra.Command{
		Use:   "challenge LINE",
		Short: "Record a check of a line with known good and bad parts",
		Long: `Run the parts through the line first, and then name them by the ids that its station sent.
The challenge passes if each bad part was rejected and no good one was. Its parts then count in no rate.
One that fails exits with status 1, and raises an alarm until one passes.`,
		Example: "  kestrel plant challenge l03 --bad RED-1 --bad RED-2 --good GREEN-1",
		Args:    arguments(1, 1),
	}
	cmd.Flags().StringArrayVar(&c.Bad, "bad", nil, "the `id` of a known bad part; repeat it for each")
	cmd.Flags().StringArrayVar(&c.Good, "good", nil, "the `id` of a known good part; repeat it for each")
	watchedModelFlag(cmd, &c.Model)
	cmd.Flags().StringVar(&c.Note, "note", "", "`text` to keep with it, such as the shift")
	cmd.RunE = a.inPlant(func(ctx context.Context, client *plantClient, args []string) error {
		line, err := client.qualify(ctx, args[0], "PLANT/LINE")
		if err != nil {
			return err
		}
		c.Line, c.Key = fleet.LineID(line), rand.Text()
		var receipt linewatch.Receipt
		if err := client.order(ctx, linewatch.PathChallenge, c, &receipt); err != nil {
			return err
		}
		err = a.show(receipt, func(p *page) {
			rows := [][]span{header("PART", "KNOWN AS", "JUDGED", "VERDICT")}
			for _, check := range receipt.Checks {
				rows = append(rows, cells(check.Part, check.Truth(), localTime(check.Judged), check.Verdict()))
			}
			p.table("", rows)
			p.gap()
			drawReceipt(p, line, receipt)
		})
		if err == nil && !receipt.Passed {
			return errors.New("the line has failed the challenge, and has an alarm until it passes one")
		}
		return err
	})
	return cmd
}
