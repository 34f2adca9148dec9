package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/lab/bench"
	"kestrel/internal/ui/words"
)

func (a *app) labBenchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bench", Short: "Measure rollback, delivery, the gate, commands, HQ's leader, a node or full cores"}
	cmd.AddCommand(a.benchRollbackCommand(), a.benchDeliveryCommand(), a.benchGateCommand(), a.benchCommandsCommand(), a.benchLeaderCommand(), a.benchNodeCommand(), a.benchCrowdCommand(), a.benchStormCommand())
	return cmd
}

// benchFlags adds the flags of a benchmark's lab. The setup comes with the defaults in which the benchmarks differ.
func (a *app) benchFlags(cmd *cobra.Command, s *bench.Setup) {
	flags := cmd.Flags()
	flags.IntVar(&s.Plants, "plants", s.Plants, "the number of plants")
	flags.IntVar(&s.Nodes, "nodes", s.Nodes, "the number of nodes in all plants together, on lines of 1 to 8")
	flags.Var((*sizeFlag)(&s.Size), "size", "the size of a model")
	flags.StringVar(&s.Link, "link", "100Mbps", "the `rate` of each plant's link")
	flags.DurationVar(&s.RTT, "rtt", 30*time.Millisecond, "a link's round trip")
	flags.DurationVar(&s.Queue, "queue", 100*time.Millisecond, "the length of a link's queue")
	flags.StringVar(&s.LAN, "lan", s.LAN, "the `rate` at which each process may send within its plant; empty for no limit")
	flags.StringVar(&s.Uplink, "uplink", "", "the `rate` of HQ's uplink; empty for no limit")
	flags.Float64Var(&s.Rate, "rate", 40, "parts a second on each line")
	s.ImageSize = cmp.Or(s.ImageSize, 1000)
	flags.Var((*sizeFlag)(&s.ImageSize), "image-size", "the size of an image")
	flags.StringVar(&s.Dir, "dir", "", "the `folder` in which to make the lab's, such as /dev/shm (default $TMPDIR)")
	flags.StringVar(&s.Binary, "binary", "", "the `path` of another build of kestrel to measure (default this one)")
	s.Logf = a.progressf
	cmd.PreRunE = func(*cobra.Command, []string) (err error) {
		if s.Binary == "" {
			s.Binary, err = os.Executable()
		} else {
			s.Binary, err = filepath.Abs(s.Binary)
		}
		return err
	}
}

func (a *app) benchRollbackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rollback",
		Short:   "Time rollbacks, from the start of the command to the last verdict of the bad version",
		Example: "  kestrel lab bench rollback --plants 24 --nodes 3000 --runs 10 --fault kill",
		Args:    arguments(0, 0),
	}
	b := bench.Rollback{Setup: bench.Setup{Plants: 3, Nodes: 30, Size: 1e6}}
	a.benchFlags(cmd, &b.Setup)
	cmd.Flags().IntVar(&b.Runs, "runs", 3, "the number of rollbacks")
	cmd.Flags().StringVar(&b.Fault, "fault", "none", "kill or freeze HQ's leader and one agent of each plant just before the command")
	cmd.Flags().BoolVar(&b.Download, "download", false, "fill every link with a download for one more line in each plant")
	cmd.Flags().BoolVar(&b.OneSlot, "one-slot", false, "give one slot to every node that has a line mate, so that the rollback needs loading")
	cmd.Flags().DurationVar(&b.Load, "load", 0, "the least time that loading a model takes")
	cmd.Flags().DurationVar(&b.Idle, "idle", 3*time.Second, "how long to watch the fleet at rest first")
	cmd.Flags().BoolVar(&b.ShareProcesses, "share-processes", false, "run up to 250 nodes of a plant in one process")
	busy := cmd.Flags().Float64("traffic", 1, "the `share` of lines that get traffic")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		b.Quiet = 1 - *busy
		result, err := b.Run(cmd.Context())
		if err != nil {
			return err
		}
		return a.print(result, func(w io.Writer) {
			fmt.Fprintf(w, "%d nodes in %d plants; %d verdicts checked, no breach\n", b.Nodes, b.Plants, result.Verdicts)
			fmt.Fprintf(w, "parts with no verdict in time: %v through the runs, %v at rest\n", result.Busy, result.Idle)
			fmt.Fprintf(w, "a link at rest: %.1f kbit/s on average, %.1f at most\n", result.Rest.MeanLinkKbits, result.Rest.WorstLinkKbits)
			fmt.Fprintf(w, "HQ's leader at rest: %v\nHQ's leader through the runs: %v\n", result.Rest.Leader, result.Leader)
			fmt.Fprintf(w, "rollback, median of %d: %.1f ms\n", b.Runs, result.MedianMS)
			fmt.Fprintf(w, "rollback, worst of %d: %.1f ms\n", b.Runs, result.WorstMS)
		})
	}
	return cmd
}

func (a *app) benchDeliveryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "delivery",
		Short:   "Time a model's way to the last node, against the link's wire time",
		Example: "  kestrel lab bench delivery --nodes 60 --size 600MB --dir /dev/shm",
		Args:    arguments(0, 0),
	}
	b := bench.Delivery{Setup: bench.Setup{Plants: 1, Nodes: 20, Size: 100e6, LAN: "1Gbps"}}
	a.benchFlags(cmd, &b.Setup)
	cmd.Flags().StringVar(&b.Fault, "fault", "none", "kill or freeze the fetching agent and a tenth of the nodes half-way")
	cmd.Flags().BoolVar(&b.Widen, "widen", false, "roll out to the first plant while the others prefetch, and then time the widening")
	cmd.Flags().DurationVar(&b.Load, "load", 0, "the least time that loading the model takes")
	cmd.Flags().StringVar(&b.LinkCap, "link-cap", "", "each plant's link_cap, a `rate`")
	cmd.Flags().StringVar(&b.LANCap, "lan-cap", "", "each plant's lan_cap, a `rate`")
	cmd.Flags().StringVar(&b.UplinkCap, "uplink-cap", "", "the fleet's uplink_cap, a `rate`")
	cmd.Flags().Float64Var(&b.Shared, "shared", 0, "the `part` of the model that is long runs of the previous one, such as 0.9")
	cmd.Flags().BoolVar(&b.Shift, "shift", false, "move the shared runs to other offsets")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		result, err := b.Run(cmd.Context())
		if err != nil {
			return err
		}
		return a.print(result, func(w io.Writer) { writeDelivery(w, b, result) })
	}
	return cmd
}

func writeDelivery(w io.Writer, b bench.Delivery, r bench.DeliveryResult) {
	fmt.Fprintf(w, "%s to %d nodes; %d verdicts checked, no breach, no line stalled\n", words.Size(b.Size), b.Nodes, r.Verdicts)
	if len(r.Struck) > 0 {
		fmt.Fprintf(w, "struck half-way: %s\n", strings.Join(r.Struck, ", "))
	}
	fmt.Fprintf(w, "parts with no verdict in time: %v\n", r.Missed)
	fmt.Fprintf(w, "held by all after %.2f s and served by all after %.2f s; the wire time is %.2f s\n", r.Seconds, r.ServingSeconds, r.WireSeconds)
	fmt.Fprintf(w, "over the link: %s down, %s up\n", words.Size(r.Payload-r.Upward), words.Size(r.Upward))
	before, last := fmt.Sprintf("link payload: %.3f x the model", r.OverSize), fmt.Sprintf("delivery: %.3f x wire time", r.OverWire)
	if b.Shared > 0 {
		before, last = last, before
	}
	fmt.Fprintf(w, "%s\n%s\n", before, last)
	if b.Widen {
		fmt.Fprintf(w, "held by the first plant after %.2f s\nwidening: %.3f s\n", r.Widening.CanarySeconds, r.Widening.Seconds)
	}
}
