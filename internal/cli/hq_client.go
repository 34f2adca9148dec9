package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/yamlfile"
)

// runE is the type of a command's RunE.
type runE = func(*cobra.Command, []string) error

// atHQ makes the body of a command that talks to HQ.
func (a *app) atHQ(run func(ctx context.Context, hq *hqclient.Client, args []string) error) runE {
	return func(cmd *cobra.Command, args []string) error {
		operator, err := a.operator()
		if err != nil {
			return err
		}
		if len(operator.Replicas) == 0 {
			return badInput(errors.New("the configuration lists no replicas: this command needs HQ's operator file, not a plant's"))
		}
		hq, err := hqclient.NewClient(operator)
		if err != nil {
			return badInput(err)
		}
		defer hq.Close()
		return run(cmd.Context(), hq, args)
	}
}

// onVersion is atHQ for a command whose first argument is a version.
func (a *app) onVersion(run func(ctx context.Context, hq *hqclient.Client, v plan.Version, rest []string) error) runE {
	return a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
		version, err := plan.ParseVersion(args[0])
		if err != nil {
			return badInput(err)
		}
		return run(ctx, hq, version, args[1:])
	})
}

// onName is atHQ for a command whose first argument is a token's or webhook's name.
func (a *app) onName(run func(ctx context.Context, hq *hqclient.Client, name string, rest []string) error) runE {
	return a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
		if err := fleet.CheckName(args[0]); err != nil {
			return badInput(err)
		}
		return run(ctx, hq, args[0], args[1:])
	})
}

// versionFlag is a flag that names a version.
type versionFlag struct{ plan.Version }

func (f *versionFlag) String() string { return string(f.Version) }
func (f *versionFlag) Type() string   { return "version" }

func (f *versionFlag) Set(s string) (err error) {
	f.Version, err = plan.ParseVersion(s)
	return err
}

// changeFlags adds the flags that go with every change at HQ.
func changeFlags(cmd *cobra.Command, needsReason bool) func() api.Options {
	reason := reasonFlag(cmd, needsReason)
	var options api.Options
	cmd.Flags().Func("expect-epoch", "refuse the change unless the fleet is still at this `EPOCH`, or EPOCH-MARK, as 'status -o json' gives them", func(text string) (err error) {
		options.Expect, options.ExpectMark, err = parseExpected(text)
		return err
	})
	return func() api.Options {
		options.Reason = *reason
		return options
	}
}

func parseExpected(text string) (*plan.Epoch, plan.Mark, error) {
	epochText, markText, marked := strings.Cut(text, "-")
	epoch, err := strconv.ParseUint(epochText, 10, 64)
	mark, _ := strconv.ParseUint(markText, 10, 32)
	if err != nil || marked && (mark == 0 || markText != strconv.FormatUint(mark, 10)) {
		return nil, 0, errors.New("give an epoch such as 42, or an epoch and its mark such as 42-1893456001")
	}
	return new(plan.Epoch(epoch)), plan.Mark(mark), nil
}

// showChange prints what came of a change.
func (a *app) showChange(result api.Result, err error) error {
	if errors.Is(err, hqclient.ErrOutcomeUnknown) {
		return fmt.Errorf("%w\n'kestrel history' shows whether HQ made the change", err)
	}
	if err != nil {
		return err
	}
	if err := a.show(result, func(p *page) { drawChange(p, result) }); err != nil || result.Incomplete == "" {
		return err
	}
	return outcomeUnknown(errors.New(result.Incomplete))
}

func drawChange(p *page, result api.Result) {
	note := faint.of("  (epoch %d)", result.Epoch)
	if !result.Changed {
		note = faint.of("  (nothing changed; epoch %d)", result.Epoch)
	}
	p.line(plain.of("%s", result.Summary), note)
	drawDetails(p, result.Details)
}

func drawDetails(p *page, details []string) {
	for _, detail := range details {
		p.line(plain.of("  %s", detail))
	}
}

// readFile reads a YAML file for HQ to parse.
func readFile(path string) (api.File, error) {
	text, err := yamlfile.Read(path)
	// Decoding has put this character in the place of each byte that it could not read.
	if before, _, garbled := strings.Cut(string(text), string(utf8.RuneError)); garbled && err == nil {
		err = yamlfile.Position{File: path, Line: 1 + strings.Count(before, "\n")}.Errorf("this line has a character in another encoding; open the file, and save it as UTF-8")
	}
	return api.File{Name: path, Text: string(text)}, badInput(err)
}
