package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func (a *app) tokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "token", Short: "Say who may do what"}
	cmd.AddCommand(a.tokenCreateCommand(), a.tokenListCommand(), a.tokenVouchCommand(), a.tokenRevokeCommand())
	return cmd
}

func (a *app) tokenCreateCommand() *cobra.Command {
	var role, plant string
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Make a token and print it",
		Long: `Prints a new token. HQ keeps only its hash, so it cannot be shown again. The name appears in the audit history.

Roles at HQ: viewer, publisher, operator, admin, backup.
Roles in one plant, which need --plant: labels, metrics, plant-viewer, plant-quality, plant-operator.
Join tokens enrol a plant's new machines until they expire: join-site, join-node.`,
		Example: `  kestrel token create dana --role operator
  kestrel token create p01-lab --role labels --plant p01
  kestrel token create p01-agents --role join-site --plant p01 --host site1 --host site2
  kestrel token create p01-nodes --role join-node --plant p01 --expires 8h`,
		Args: arguments(1, 1),
	}
	cmd.Flags().StringVar(&role, "role", "", "what its holder may do (required)")
	cmd.Flags().StringVar(&plant, "plant", "", "the plant in which it holds")
	life := cmd.Flags().Duration("expires", 24*time.Hour, "how long a join token lasts, at most 720h")
	hosts := cmd.Flags().StringSlice("host", nil, "for join-site: an agent's `HOST` as in its list of agents, which its certificate may then name; may be repeated")
	cobra.CheckErr(cmd.MarkFlagRequired("role"))
	options := changeFlags(cmd, false)
	cmd.RunE = a.onName(func(ctx context.Context, hq *hqclient.Client, name string, _ []string) error {
		var secret string
		var result api.Result
		var err error
		if plan.Role(role).Joins() || cmd.Flags().Changed("expires") || len(*hosts) > 0 {
			secret, result, err = hq.CreateJoinToken(ctx, name, plan.Role(role), fleet.PlantID(plant), *life, options(), *hosts...)
		} else {
			secret, result, err = hq.CreateToken(ctx, name, plan.Role(role), fleet.PlantID(plant), options())
		}
		if errors.Is(err, hqclient.ErrOutcomeUnknown) {
			return fmt.Errorf("%w\nif 'kestrel token list' shows %s, revoke it and make another", err, name)
		}
		if err != nil {
			return err
		}
		a.notef("%s. Keep it now: it cannot be shown again.\n", oneLine(result.Summary))
		return a.show(struct {
			api.Result
			Token string `json:"token"`
		}{result, secret}, func(p *page) { p.line(plain.of("%s", secret)) })
	})
	return cmd
}

func (a *app) tokenListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the tokens, revoked ones too",
		Args:  arguments(0, 0),
		RunE: a.atHQ(func(ctx context.Context, hq *hqclient.Client, _ []string) error {
			tokens, err := hq.Tokens(ctx)
			if err != nil {
				return err
			}
			return a.show(tokens, func(p *page) {
				rows := [][]span{header("NAME", "ROLE", "PLANT", "STATE")}
				for _, t := range tokens {
					state := well.of("in force")
					switch {
					case !t.Revoked.IsZero():
						state = faint.of("revoked %s", localTime(t.Revoked))
					case t.Expired(time.Now()):
						state = faint.of("expired %s", localTime(t.Expires))
					case t.Person != "":
						state = wary.of("in force, and counts as %s", t.Person)
					case t.Role.Joins():
						state = well.of("in force until %s", localTime(t.Expires))
					}
					rows = append(rows, append(cells(t.Name, t.Role, t.Plant), state))
				}
				p.table("", rows)
			})
		}),
	}
}

func (a *app) tokenRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "End a token",
		Long: "Ends a token. A plant that is cut off accepts one of its own tokens until it next hears from HQ.\n" +
			"Given the address of a person who signs on through the identity provider, it ends all of their sessions.",
		Example: `  kestrel token revoke dana --reason "left the company"`,
		Args:    arguments(1, 1),
	}
	options := changeFlags(cmd, false)
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
		if err := fleet.CheckName(args[0]); err != nil && !api.IsPerson(args[0]) {
			return badInput(err)
		}
		return a.showChange(hq.RevokeToken(ctx, args[0], options()))
	})
	return cmd
}
