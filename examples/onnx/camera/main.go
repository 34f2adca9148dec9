// Command camera plays the camera stations and the quality lab of one plant for the example: it sends pictures of
// plates to the nodes of each line, and tells the site agents afterwards which were defective.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"kestrel/examples/onnx/plate"
	"kestrel/internal/clock"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/lab/traffic"
	"kestrel/oip"
)

const usage = `Sends generated plates to the lines of one plant, and labels to its site agents, until it is interrupted.

  camera --line l01=http://10.1.2.3:8000,http://10.1.2.4:8000 --agents 10.1.0.1:7401 --ca ca.pem --token kst_...

`

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	options, err := parse(os.Args[1:])
	if err == nil {
		err = run(ctx, options)
	}
	stop()
	if err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "camera:", err)
		os.Exit(1)
	}
}

func parse(args []string) (traffic.Options, error) {
	options := traffic.Defaults()
	options.Image = func(defective bool) oip.Tensor { return oip.Bytes(plate.PNG(defective)) }
	flags := pflag.NewFlagSet("camera", pflag.ContinueOnError)
	flags.Usage = func() { fmt.Print(usage, flags.FlagUsages()) }
	lines := flags.StringArray("line", nil, "a line and the camera ports of its nodes, as `LINE=URL,URL`; repeat it for each line")
	agents := flags.StringSlice("agents", nil, "the plant's site agents, as `HOST:PORT,HOST:PORT`")
	ca := flags.String("ca", "", "the `file` with the cluster's CA certificate")
	token := flags.String("token", "", "a token that may send the plant's labels")
	file := flags.String("config", "", "a `file` with agents, ca and token, as 'kestrel plant' takes; the flags come first")
	flags.Float64Var(&options.Rate, "rate", options.Rate, "parts a second on each line")
	flags.Float64Var(&options.DefectRate, "defect-rate", 0.25, "the share of parts that are defective")
	if err := flags.Parse(args); err != nil {
		return options, err
	}
	var saved config.Operator
	if *file != "" {
		var err error
		if saved, err = config.LoadOperator(*file); err != nil {
			return options, err
		}
	}
	plant := traffic.Plant{ID: "the plant", Agents: *agents, LabelToken: cmp.Or(*token, saved.Token)}
	if plant.Agents == nil {
		plant.Agents = saved.Agents
	}
	options.CA = cmp.Or(*ca, saved.CA)
	if flags.NArg() > 0 || len(*lines) == 0 || len(plant.Agents) == 0 || options.CA == "" || plant.LabelToken == "" {
		return options, errors.New("give --line, and either --config or --agents, --ca and --token; see --help")
	}
	for _, text := range *lines {
		line, err := parseLine(text)
		if err != nil {
			return options, err
		}
		plant.Lines = append(plant.Lines, line)
	}
	options.Plants = []traffic.Plant{plant}
	return options, nil
}

func parseLine(text string) (traffic.Line, error) {
	name, urls, _ := strings.Cut(text, "=")
	if name == "" || urls == "" {
		return traffic.Line{}, fmt.Errorf("--line %q is not of the form l01=http://HOST:PORT,http://HOST:PORT", text)
	}
	line := traffic.Line{ID: fleet.LineID(name)}
	for url := range strings.SplitSeq(urls, ",") {
		line.Nodes = append(line.Nodes, traffic.Node{URL: strings.TrimSpace(url)})
	}
	return line, nil
}

func run(ctx context.Context, options traffic.Options) error {
	ctx, stop := context.WithCancel(ctx)
	var meter traffic.Meter
	ended := make(chan error, 1)
	go func() {
		defer stop()
		ended <- traffic.Run(ctx, options, meter.Observer())
	}()
	for clock.Sleep(ctx, 5*time.Second) {
		fmt.Println(time.Now().Format(time.TimeOnly), meter.Lap())
	}
	if err := <-ended; err != nil {
		return err
	}
	fmt.Println("total", meter.Total())
	return nil
}
