package cli

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrel/internal/lab"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/platform/clock"
)

func (a *app) labTrafficCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "traffic --dir DIR",
		Short: "Send parts and labels to a lab, as its cameras and quality labs would",
		Long: `Sends parts to every line at a steady rate, however slow the nodes are, and prints a summary each second.
Latency counts from when a part was due. Labels come late, for most rejects, every reinspection and some passes.`,
		Example: `  kestrel lab traffic --dir ./lab
  kestrel lab traffic --dir ./lab --duration 1m --image-size 150kB --record parts.jsonl`,
		Args: arguments(0, 0),
	}
	options := traffic.Defaults()
	trafficFlags(cmd.Flags(), &options)
	imageSize := sizeFlag(options.ImageSize)
	cmd.Flags().Var(&imageSize, "image-size", "the size of each image")
	var duration timeLimit
	cmd.Flags().Var(&duration, "duration", "how long to run; 0 is until interrupted, or until the lab is down")
	record := cmd.Flags().String("record", "", "write every request, verdict and label to this `file`, as lines of JSON")
	changeover := cmd.Flags().Duration("changeover", 0, "the mean time between a camera's changes of product, on lines with several model names; 0 is never")
	announced := cmd.Flags().Float64("announced", 0.5, "the `share` of changeovers that are announced")
	return onLab(cmd, func(ctx context.Context, l *lab.Lab, _ []string) error {
		targets := l.Traffic()
		options.Plants, options.CA, options.Deadline, options.ImageSize = targets.Plants, targets.CA, targets.Deadline, int(imageSize)
		if err := options.Check(); err != nil {
			return badInput(err)
		}
		if *changeover < 0 || !(*announced >= 0 && *announced <= 1) {
			return badInput(errors.New("--changeover cannot be negative, and --announced must be from 0 to 1"))
		}
		if *changeover > 0 {
			options.Schedule = traffic.RandomRuns(*changeover, *announced)
		}
		// Parts sent to a lab that is down would only show as a stream of refused connections.
		if _, err := l.Status(ctx); err != nil {
			return err
		}
		ctx, cancel := duration.apply(ctx)
		var watch sync.WaitGroup
		defer watch.Wait()
		defer cancel()
		watch.Go(func() { // a later lab may get the same ports, and would count these parts
			l.AwaitDown(ctx)
			cancel()
		})
		return a.recordTraffic(ctx, options, *record)
	})
}

func trafficFlags(flags *pflag.FlagSet, o *traffic.Options) {
	flags.Float64Var(&o.Rate, "rate", o.Rate, "parts a second at each line's first camera")
	flags.Float64Var(&o.Spread, "spread", o.Spread, "make lines uneven: 0.5 gives them from half to one and a half times the rate")
	flags.Float64Var(&o.DefectRate, "defect-rate", o.DefectRate, "the share of parts that are defective")
	flags.Float64Var(&o.Rejects.Share, "label-rejects", o.Rejects.Share, "the share of rejected parts that get a label")
	flags.Float64Var(&o.Passes.Share, "label-passes", o.Passes.Share, "the share of passed parts that get a label")
	flags.DurationVar(&o.Rejects.Delay, "reject-label-delay", o.Rejects.Delay, "the time from a reject to its label")
	flags.DurationVar(&o.Passes.Delay, "pass-label-delay", o.Passes.Delay, "the time from a pass to its label")
}

func (a *app) recordTraffic(ctx context.Context, options traffic.Options, path string) error {
	if path == "" {
		return a.runTraffic(ctx, options, traffic.Observer{})
	}
	file, err := os.Create(path)
	if err != nil {
		return badInput(err)
	}
	recorder := traffic.NewRecorder(file)
	return errors.Join(a.runTraffic(ctx, options, recorder.Observer()), recorder.Flush(), file.Close())
}

func (a *app) runTraffic(ctx context.Context, options traffic.Options, observer traffic.Observer) error {
	ctx, stop := context.WithCancel(ctx)
	var meter traffic.Meter
	ended := make(chan error, 1)
	go func() {
		defer stop()
		ended <- traffic.Run(ctx, options, observer, meter.Observer())
	}()
	for clock.Sleep(ctx, time.Second) {
		a.notef("%s  %s\n", time.Now().Format(time.TimeOnly), meter.Lap())
	}
	if err := <-ended; err != nil {
		return err
	}
	total := meter.Total()
	return a.show(total, func(p *page) { p.line(strong.of("Total  "), plain.of("%s", total)) })
}
