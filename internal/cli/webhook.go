package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
)

func (a *app) webhookCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "webhook", Short: "Tell other systems of blocks, advances, rollbacks and silent plants"}
	cmd.AddCommand(a.webhookAddCommand(), a.webhookListCommand(), a.webhookTestCommand(), a.webhookRemoveCommand())
	return cmd
}

func (a *app) webhookAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add NAME URL",
		Short:   "Add a receiver of events, and print its secret",
		Long:    "Adds a receiver, and prints the secret with which it checks signatures. The secret and the URL's path are not shown again.",
		Example: "  kestrel webhook add on-call https://alerts.example.com/kestrel",
		Args:    arguments(2, 2),
	}
	options := changeFlags(cmd, false)
	cmd.RunE = a.onName(func(ctx context.Context, hq *hqclient.Client, name string, rest []string) error {
		secret, result, err := hq.AddWebhook(ctx, name, rest[0], options())
		if errors.Is(err, hqclient.ErrOutcomeUnknown) {
			return fmt.Errorf("%w\nif 'kestrel webhook list' shows %s, remove it and add it again", err, name)
		}
		if err != nil {
			return err
		}
		a.notef("%s. Keep its secret now: it is not shown again.\n", oneLine(result.Summary))
		return a.show(struct {
			api.Result
			Secret string `json:"secret"`
		}{result, secret}, func(p *page) { p.line(plain.of("%s", secret)) })
	})
	return cmd
}

func (a *app) webhookListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the receivers, and say which are failing",
		Args:  arguments(0, 0),
		RunE: a.atHQ(func(ctx context.Context, hq *hqclient.Client, _ []string) error {
			hooks, err := hq.Webhooks(ctx)
			if err != nil {
				return err
			}
			return a.show(hooks, func(p *page) {
				rows := [][]span{header("NAME", "RECEIVER", "ADDED", "STATE")}
				for _, h := range hooks {
					state := well.of("no failure")
					if h.Trouble != "" {
						state = alarm.of("%s", h.Trouble)
					}
					rows = append(rows, append(cells(h.Name, h.Origin, localTime(h.Created)), state))
				}
				p.table("", rows)
			})
		}),
	}
}

func (a *app) webhookTestCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "test NAME",
		Short: "Have HQ's leader send a test event",
		Args:  arguments(1, 1),
		RunE: a.onName(func(ctx context.Context, hq *hqclient.Client, name string, _ []string) error {
			test, err := hq.TestWebhook(ctx, name)
			if err != nil {
				return err
			}
			if !test.Delivered {
				return exitWith(exitFailed, fmt.Errorf("%s did not take the test event: %s", name, test.Trouble))
			}
			return a.show(test, func(p *page) { p.line(well.of("%s took the test event", name)) })
		}),
	}
}

func (a *app) webhookRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Stop sending events to a receiver", Args: arguments(1, 1)}
	options := changeFlags(cmd, false)
	cmd.RunE = a.onName(func(ctx context.Context, hq *hqclient.Client, name string, _ []string) error {
		return a.showChange(hq.RemoveWebhook(ctx, name, options()))
	})
	return cmd
}
