package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

// specFault finds a fault's words after its place, which is in an edited model.json that nobody sees.
var specFault = regexp.MustCompile(`model\.json:[\d:]+ (.*)`)

func (a *app) modelTuneCommand() *cobra.Command {
	var version versionFlag
	var threshold float64
	cmd := &cobra.Command{
		Use:   "tune VERSION --version NEW --reject-above SCORE",
		Short: "Publish a version again with another threshold",
		Long: `Publishes a version with the same weights and another threshold. Plants that have the weights fetch only its model.json.
With --on, its default waves take only the lines whose verdicts can change. 'kestrel plant tune' shows what it would have done.`,
		Example: "  kestrel model tune v2 --version v2b --on p01/l01 --reject-above 0.45",
		Args:    arguments(1, 1),
	}
	cmd.Flags().Var(&version, "version", "the new version's name (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("version"))
	on := cmd.Flags().StringSlice("on", nil, "only these plants and `lines`; one with a threshold of its own keeps it unless it is named")
	cmd.Flags().Float64Var(&threshold, "reject-above", 0, "reject this `score` and any higher")
	cmd.Flags().Float64Var(&threshold, "reject-below", 0, "reject this `score` and any lower")
	cmd.MarkFlagsOneRequired("reject-above", "reject-below")
	cmd.MarkFlagsMutuallyExclusive("reject-above", "reject-below")
	options := changeFlags(cmd, false)
	cmd.RunE = a.onVersion(func(ctx context.Context, hq *hqclient.Client, from plan.Version, _ []string) error {
		field := "reject_above"
		if cmd.Flags().Changed("reject-below") {
			field = "reject_below"
		}
		flag := fmt.Sprintf("--%s %v", strings.ReplaceAll(field, "_", "-"), threshold)
		if math.IsNaN(threshold) || math.Abs(threshold) > math.MaxFloat32 {
			return badInput(fmt.Errorf("%s: give a number such as 0.45", flag))
		}
		if len(*on) == 0 && cmd.Flags().Changed("on") {
			return badInput(errors.New("--on names no plant or line"))
		}
		scopes, err := tunedScopes(ctx, hq, *on)
		if err != nil {
			return err
		}
		result, err := republishEdited(ctx, hq, from, version.Version, options(), func(spec []byte) ([]byte, error) {
			return runtime.Tune(spec, scopes, field, threshold)
		})
		if fault := specFault.FindStringSubmatch(fmt.Sprint(err)); fault != nil {
			return badInput(fmt.Errorf("%s with %s: %s", from, flag, fault[1]))
		}
		return a.showChange(result, err)
	})
	return cmd
}

// tunedScopes checks that the fleet has each, since a slip would take a version's name for ever.
func tunedScopes(ctx context.Context, hq *hqclient.Client, texts []string) (scopes []fleet.Scope, _ error) {
	for _, text := range texts {
		scope, err := fleet.ParseScope(text)
		if err != nil || scope == fleet.Everything || scope.Kind() == "node" {
			return nil, badInput(fmt.Errorf("--on takes PLANT or PLANT/LINE, and not %.80q", text))
		}
		if _, err := hq.Status(ctx, scope); err != nil {
			return nil, err
		}
		scopes = append(scopes, scope)
	}
	return scopes, nil
}

func republishEdited(ctx context.Context, hq *hqclient.Client, from, v plan.Version, o api.Options, edit func(spec []byte) ([]byte, error)) (none api.Result, _ error) {
	m, err := hq.Model(ctx, from)
	if err != nil {
		return none, err
	}
	if m.Withdrawn && strings.TrimSpace(o.Reason) == "" {
		return none, badInput(fmt.Errorf("%s was rolled back: if only its threshold was at fault, say so with --reason", from))
	}
	spec, err := hq.ModelSpec(ctx, from)
	if err != nil {
		return none, err
	}
	if spec, err = edit(spec); err != nil {
		return none, badInput(fmt.Errorf("%s: %w", from, err))
	}
	return hq.PublishSpec(ctx, v, from, spec, api.PublishRequest{Options: o, Model: plan.Model{Name: m.Name}, Metadata: m.Metadata})
}
