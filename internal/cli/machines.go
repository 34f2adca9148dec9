package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func (a *app) machineCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "machine", Short: "List and revoke site agents and nodes"}
	cmd.AddCommand(a.machineListCommand(), a.machineRevokeCommand())
	return cmd
}

func (a *app) machineListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list [SCOPE]",
		Short:   "List the site agents and nodes that have enrolled",
		Example: "  kestrel machine list p01",
		Args:    arguments(0, 1),
		RunE: a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
			scope, err := optionalScope(args, fleet.ParseScope)
			if err != nil {
				return err
			}
			machines, err := hq.Machines(ctx, scope)
			if err != nil {
				return err
			}
			return a.show(machines, func(p *page) {
				rows := [][]span{header("NAME", "HOST", "ENROLLED", "TOKEN", "CERTIFICATE UNTIL", "STATE", "BUILD")}
				for _, m := range machines {
					rows = append(rows, append(cells(m.Name, m.Host, localTime(m.Enrolled), m.Token, m.Expires.Format(time.DateOnly)), machineState(m), plain.of("%s", m.Build)))
				}
				p.table("", rows)
			})
		}),
	}
}

func machineState(m api.Machine) span {
	switch {
	case !m.Revoked.IsZero():
		return faint.of("revoked %s", localTime(m.Revoked))
	case len(m.Rivals) > 0:
		return wary.of("trusted, as is a second key: if only one machine has this name, revoke that with --key=%s", m.Rivals[0].Key)
	case !m.InFleet:
		return plain.of("not in the fleet file, but still trusted: revoke it")
	}
	return well.of("trusted")
}

func (a *app) machineRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME... --reason TEXT",
		Short: "End the trust in a machine, and free its name for a replacement",
		Long: `HQ and the machine's plant refuse it from now on, also on open connections. A plant that is cut off does so once it
hears from HQ. A replacement enrols under the same name, with a join token that is made after this command.
A revoked node that still runs gets no more rollbacks, so switch it off.`,
		Example: `  kestrel machine revoke p01/l01/n2 --reason "disk failed"`,
		Args:    arguments(1, 1000),
	}
	options := changeFlags(cmd, true)
	key := cmd.Flags().String("key", "", "end only this `KEY`, of a name that has several")
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, names []string) error {
		if cmd.Flags().Changed("key") {
			if *key == "" || len(names) != 1 {
				return badInput(errors.New("--key takes a key from 'kestrel machine list', and goes with one name"))
			}
			return a.showChange(hq.RevokeKey(ctx, names[0], plan.KeyID(*key), options()))
		}
		return a.showChange(hq.RevokeMachines(ctx, names, options()))
	})
	return cmd
}
