package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/user"
	"strconv"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/rpc"
	"kestrel/internal/ui/words"
)

// nodeConfig is where the packages' service looks for a node's configuration.
const nodeConfig = "/etc/kestrel/node.yaml"

func (a *app) plantStartNodeCommand() *cobra.Command {
	cmd := a.orderCommand(&cobra.Command{
		Use:   "start-node (NODE | --here)",
		Short: "Let a restarted node serve without waiting for the plant's other machines",
		Long: `A restarted node may have missed a rollback, so it waits for word from HQ, its site agents or the plant's other nodes.
After 10 s one answer is enough. A node that reaches nobody goes on waiting: start it with --here, on its own machine,
as a user who can read its identity folder. --config then names the node's file, and defaults to ` + nodeConfig + `.

This vouches for the node until its next restart. Check first that the version it will serve has not been rolled back.`,
		Example: `  sudo kestrel plant start-node --here --reason "the switch of hall 3 is dead"
  kestrel plant start-node l03/n2 --reason "link is down and agent 2 is dead"`,
	}, func(ctx context.Context, client *plantClient, args []string) (api.Order, error) {
		id, err := client.qualify(ctx, args[0], "PLANT/LINE/NODE")
		return api.Order{Kind: plan.StartNode, Node: fleet.NodeID(id)}, err
	})
	here := cmd.Flags().Bool("here", false, "start the node on this machine, without a site agent")
	named, throughAgent := cmd.Args, cmd.RunE
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *here {
			return cobra.NoArgs(cmd, args)
		}
		return named(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *here {
			return a.startHere(cmd.Context(), cmd.Flag("reason").Value.String())
		}
		return throughAgent(cmd, args)
	}
	return cmd
}

// startHere calls the node's port with the node's own certificate, which proves that the caller is on its machine.
func (a *app) startHere(ctx context.Context, reason string) error {
	path := cmp.Or(a.configPath, nodeConfig)
	machine, err := config.LoadMachine(path)
	if err != nil {
		return badInput(err)
	}
	identity, err := pki.Load(machine.Identity)
	if errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("%w: run this with sudo", err)
	} else if err != nil {
		return err
	}
	if identity.Name.Role != pki.Node {
		return badInput(fmt.Errorf("%s is the configuration of %s, which is not a node", path, identity.Name))
	}
	ctx, cancel := context.WithTimeout(ctx, agentPatience)
	defer cancel()
	client := rpc.NewBulkClient(identity.ClientTLS(pki.Node), nil)
	receipt, err := rpc.Call[api.Receipt](ctx, client, ownPort(machine.Listen), rpc.PathStart, poll.Start{By: localUser(), Reason: reason})
	if err != nil && rpc.StatusOf(err) == 0 {
		return fmt.Errorf("%s does not answer on this machine; is its service running? %w", identity.Name, err)
	} else if err != nil {
		return err
	}
	return a.showLine(receipt, "%s %s. The node keeps that for the plant's audit until it reaches a site agent.", receipt.By, words.Order(receipt.Order))
}

// ownPort returns where this machine reaches a port that it listens on.
func ownPort(listen string) string {
	host, port, _ := net.SplitHostPort(listen) // the configuration has been checked
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, port)
}

// localUser names the person at this machine, for the audit.
func localUser() string {
	name := "uid " + strconv.Itoa(os.Getuid())
	if current, err := user.Current(); err == nil {
		name = current.Username
	}
	return cmp.Or(os.Getenv("SUDO_USER"), name) + " (on the node)"
}
