package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plant/nodelog"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

func (a *app) nodeShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "show NODE",
		Short:   "Show why a node's model failed, and its latency, disk and processor",
		Long:    "Shows what HQ last heard of a node. Its log stays in its plant: see 'kestrel plant logs'.",
		Example: "  kestrel node show p01/l01/n1",
		Args:    arguments(1, 1),
		RunE: a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
			name, err := pki.ParseName(args[0])
			if err != nil || name.Role != pki.Node {
				return badInput(fmt.Errorf("%.80q must have the form PLANT/LINE/NODE", args[0]))
			}
			return showing(a, drawNode)(hq.Node(ctx, fleet.NodeID(name.ID)))
		}),
	}
}

func drawNode(p *page, n api.NodeDetail) {
	nodeTable(p, []api.NodeStatus{n.NodeStatus})
	p.gap()
	if n.State == health.Unknown {
		p.line(wary.of("What follows is from its last report, and may no longer hold."))
	}
	row := func(name string, known bool, value span) []span {
		if !known {
			value = faint.of("not known")
		}
		return []span{faint.of("%s", name), value}
	}
	runners := cmp.Or(string(n.Runners), "none")
	if n.Runner != "" {
		runners = n.Runner + ", which its version brings; installed: " + runners
	}
	if n.RunnerVersion != "" {
		runners += "; its latest load of an ONNX model used " + n.RunnerVersion
	}
	if n.Variant != "" {
		p.line(plain.of("Its tags choose the variant %s of %s.", n.Variant, n.Version))
	}
	p.table("", [][]span{
		row("Latency", n.Latency.P50Millis > 0, plain.of("half of its verdicts within %d ms, and 99%% within %d ms", n.Latency.P50Millis, n.Latency.P99Millis)),
		row("Disk", n.Disk.Size > 0, plain.of("%s free of %s", words.Size(n.Disk.Free), words.Size(n.Disk.Size))),
		row("Processor", n.Processor.Cores > 0, plain.of("%s, %d%% busy", prose.Count(n.Processor.Cores, "core"), n.Processor.BusyPercent)),
		row("Build", n.Build != "", plain.of("%s", n.Build)),
		row("Arch", n.Arch != "", plain.of("%s", n.Arch)),
		row("Runners", n.Build != "", plain.of("%s", runners)),
	})
	if n.Failure.Version == "" {
		return
	}
	p.gap()
	switch {
	case n.Failure.TooSlow:
		p.line(alarm.of("%s has been too slow for the line's parts. ", n.Failure.Version), plain.of("The version before it had time for them."))
	case n.Failure.Words != "":
		p.line(alarm.of("%s failed to load: ", n.Failure.Version), plain.of("%s", n.Failure.Words))
	default:
		p.line(alarm.of("%s has crashed or hung since the node started. ", n.Failure.Version), plain.of("Its last words may tell of a part, so they stay in the plant."))
	}
	p.line(faint.of("In the plant, this has the whole log: kestrel plant logs %s", n.ID))
}

func (a *app) plantLogsCommand() *cobra.Command {
	var most int
	cmd := &cobra.Command{
		Use:   "logs NODE",
		Short: "Show the end of a node's log",
		Long: `Shows the end of a node's log, with what its runners have printed. A node keeps the last 256 KiB since its start for this.
A log can hold part ids, so HQ cannot read it. It needs the role plant-operator.`,
		Example: "  kestrel plant logs l01/n1 --lines 20",
		Args:    arguments(1, 1),
		RunE: a.inPlant(func(ctx context.Context, client *plantClient, args []string) error {
			if most < 0 {
				return badInput(errors.New("--lines cannot be negative"))
			}
			node, err := client.qualify(ctx, args[0], "PLANT/LINE/NODE")
			if err != nil {
				return err
			}
			var log nodelog.Log
			if err := client.call(ctx, http.MethodGet, nodelog.Path+"?node="+url.QueryEscape(node), nil, &log); err != nil {
				return err
			}
			if most > 0 {
				log.Lines = log.Lines[max(0, len(log.Lines)-most):]
			}
			return a.show(log, func(p *page) {
				for _, line := range log.Lines {
					p.line(plain.of("%s", line))
				}
			})
		}),
	}
	cmd.Flags().IntVarP(&most, "lines", "n", 0, "show only the last `N` lines")
	return cmd
}
