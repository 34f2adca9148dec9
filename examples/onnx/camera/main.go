// Command camera plays the camera stations and the quality lab of one plant for the example: it sends pictures of
// plates to the nodes of each line, and tells the site agents afterwards which were defective.
// It uses only kestrel's public packages, as a station's own program would.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/spf13/pflag"

	"kestrel/examples/onnx/plate"
	"kestrel/oip"
	"kestrel/station"
)

const usage = `Sends generated plates to the lines of one plant, and labels to its site agents, until it is interrupted.

  camera --line l01=http://10.1.2.3:8000,http://10.1.2.4:8000 --agents 10.1.0.1:7401 --ca ca.pem --token kst_...

`

// access is how the quality lab reaches its plant.
type access struct {
	Agents []string `yaml:"agents"`
	CA     string   `yaml:"ca"`
	Token  string   `yaml:"token"`
}

type options struct {
	access
	lines            map[string][]string
	rate, defectRate float64
	noLabels         bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	o, err := parse(os.Args[1:])
	if err == nil {
		err = run(ctx, o)
	}
	stop()
	if err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "camera:", err)
		os.Exit(1)
	}
}

func parse(args []string) (options, error) {
	o := options{lines: map[string][]string{}}
	flags := pflag.NewFlagSet("camera", pflag.ContinueOnError)
	flags.Usage = func() { fmt.Print(usage, flags.FlagUsages()) }
	lines := flags.StringArray("line", nil, "a line and the camera ports of its nodes, as `LINE=URL,URL`; repeat it for each line")
	flags.StringSliceVar(&o.Agents, "agents", nil, "the plant's site agents, as `HOST:PORT,HOST:PORT`")
	flags.StringVar(&o.CA, "ca", "", "the `file` with the cluster's CA certificate")
	flags.StringVar(&o.Token, "token", "", "a token that may send the plant's labels")
	file := flags.String("config", "", "a `file` with agents, ca and token, as 'kestrel plant' takes; the flags come first")
	flags.Float64Var(&o.rate, "rate", 40, "parts a second on each line")
	flags.Float64Var(&o.defectRate, "defect-rate", 0.25, "the share of parts that are defective")
	flags.BoolVar(&o.noLabels, "no-labels", false, "send only parts, like a plant whose lab is closed")
	if err := flags.Parse(args); err != nil {
		return o, err
	}
	if *file != "" {
		if err := o.fillFrom(*file); err != nil {
			return o, err
		}
	}
	if flags.NArg() > 0 || len(*lines) == 0 || len(o.Agents) == 0 || o.CA == "" || o.Token == "" {
		return o, errors.New("give --line, and either --config or --agents, --ca and --token; see --help")
	}
	if !(o.rate > 0 && o.rate <= 10_000 && o.defectRate >= 0 && o.defectRate <= 1) {
		return o, errors.New("--rate must be above 0 and at most 10000, and --defect-rate from 0 to 1")
	}
	for _, text := range *lines {
		name, urls, _ := strings.Cut(text, "=")
		if name == "" || urls == "" {
			return o, fmt.Errorf("--line %q is not of the form l01=http://HOST:PORT,http://HOST:PORT", text)
		}
		o.lines[name] = strings.Fields(strings.ReplaceAll(urls, ",", " "))
	}
	return o, nil
}

// fillFrom takes from a file what the flags have left empty.
func (a *access) fillFrom(file string) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	var saved access
	if err := yaml.Unmarshal(text, &saved); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	if saved.CA != "" && !filepath.IsAbs(saved.CA) {
		saved.CA = filepath.Join(filepath.Dir(file), saved.CA)
	}
	if a.Agents == nil {
		a.Agents = saved.Agents
	}
	a.CA = cmp.Or(a.CA, saved.CA)
	a.Token = cmp.Or(a.Token, saved.Token)
	return nil
}

func run(ctx context.Context, o options) error {
	var counts tally
	lab, err := newQualityLab(o.access, &counts)
	if err != nil {
		return err
	}
	var work sync.WaitGroup
	for name, nodes := range o.lines {
		line, err := station.New(nodes, station.Options{Line: name})
		if err != nil {
			return err
		}
		defer line.Close()
		inspect := func() {
			defective := mathrand.Float64() < o.defectRate
			id, image := rand.Text(), oip.Bytes(plate.PNG(defective))
			began := time.Now()
			// A part that is under the camera gets its verdict, even if the program has been told to stop.
			verdict, err := line.Judge(context.WithoutCancel(ctx), id, image)
			counts.addPart(verdict, defective, time.Since(began), err)
			if err == nil && !o.noLabels {
				lab.consider(label{Part: id, Line: name, Defective: defective}, verdict)
			}
		}
		work.Go(func() { every(ctx, time.Duration(float64(time.Second)/o.rate), func() { work.Go(inspect) }) })
	}
	work.Go(func() { every(ctx, time.Second, func() { lab.send(ctx) }) })
	every(ctx, 5*time.Second, func() { fmt.Println(time.Now().Format(time.TimeOnly), counts.String()) })
	work.Wait()
	fmt.Println("total", counts.String())
	return nil
}

func every(ctx context.Context, period time.Duration, do func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			do()
		}
	}
}
