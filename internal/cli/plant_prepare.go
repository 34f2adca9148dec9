package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/platform/prose"
)

func (a *app) plantPrepareCommand() *cobra.Command {
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "prepare LINE MODEL...",
		Short: "Load a line's next product, and return when it is ready",
		Long: `The line's nodes load the models beside those in use, so that the changeover costs no part. That needs no HQ.
They keep them for ten minutes without a part. If slots are short, these come before models that were announced earlier,
so name all of a product's models in one command. A node that does not answer is named, and not waited for.`,
		Example: "  kestrel plant prepare l01 shaft-top shaft-bore",
		Args:    arguments(2, math.MaxInt),
		RunE: a.inPlant(func(ctx context.Context, client *plantClient, args []string) error {
			line, err := client.qualify(ctx, args[0], "PLANT/LINE")
			if err != nil {
				return err
			}
			request := api.Prepare{Line: fleet.LineID(line), ID: rand.Text()}
			for _, name := range args[1:] {
				model, err := fleet.ParseModelName(name)
				if err != nil {
					return badInput(err)
				}
				request.Models = append(request.Models, model)
			}
			return a.prepare(ctx, client, request, timeout)
		}),
	}
	cmd.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "how long to wait for the loads")
	return cmd
}

func (a *app) prepare(ctx context.Context, client *plantClient, request api.Prepare, timeout time.Duration) error {
	var result api.Preparation
	refused := func(n api.PreparedNode) bool { return n.State == api.PrepareRefused }
	for began := time.Now(); ; {
		result = api.Preparation{}
		if err := client.call(ctx, http.MethodPost, api.PathPlantPrepare, request, &result); err != nil {
			return err
		}
		if result.Ready || slices.ContainsFunc(result.Nodes, refused) || time.Since(began) >= timeout {
			break
		}
	}
	err := a.show(result, func(p *page) { drawPreparation(p, request, result) })
	switch {
	case err != nil || result.Ready:
		return err
	case slices.ContainsFunc(result.Nodes, refused):
		return fmt.Errorf("%s is not ready; repeat this once the cause has gone, as when the last product has stopped", request.Line)
	}
	return outcomeUnknown(fmt.Errorf("%s is not ready after %s; its nodes go on loading", request.Line, timeout))
}

func drawPreparation(p *page, request api.Prepare, result api.Preparation) {
	if result.Ready {
		p.line(plain.of("%s is ready for %s.", request.Line, prose.Some(fleet.Spell(request.Models))))
	}
	for _, n := range result.Nodes {
		if n.State == api.PrepareSilent {
			p.line(wary.of("%s does not answer.", n.ID))
		} else if n.Reason != "" {
			p.line(wary.of("%s: %s.", n.ID, n.Reason))
		}
		if len(n.OnLineMates) > 0 {
			p.line(wary.of("%s leaves %s to its line mates until the last product has stopped, for want of slots.", n.ID, prose.Some(fleet.Spell(n.OnLineMates))))
		}
		if len(n.Displaced) > 0 {
			p.line(wary.of("%s has no slot left for the other announcement of %s.", n.ID, prose.Some(fleet.Spell(n.Displaced))))
		}
	}
}
