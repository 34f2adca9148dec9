package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/cli/registry"
	"kestrel/internal/fleet"
	"kestrel/internal/modelstore"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

func (a *app) modelCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "model", Short: "Publish, tune, list, download and delete model versions", SuggestFor: []string{"publish"}}
	cmd.AddCommand(a.modelPublishCommand(), a.modelTuneCommand(), a.modelListCommand(), a.modelShowCommand(), a.modelGetCommand(), a.modelDeleteCommand())
	return cmd
}

func (a *app) modelPublishCommand() *cobra.Command {
	var version, from versionFlag
	cmd := &cobra.Command{
		Use:   "publish DIR_OR_FILE_OR_URL --version VERSION",
		Short: "Store a model at HQ under a name",
		Long: `Uploads a model, and returns once a majority of HQ's replicas holds its verified bytes. No node gets it until a rollout.
A folder is uploaded whole, and needs a model.json. A file brings the model.json beside it and the model's other files, and no more.
An oci:// URL names what 'oras push' has put into a registry. Its annotations become the version's metadata.
models:/NAME/VERSION and models:/NAME@ALIAS name an ONNX model in the MLflow at MLFLOW_TRACKING_URI.
A name stands for the same bytes for ever. After a false alarm, --from gives a withdrawn version's bytes a new name.`,
		Example: `  kestrel model publish ./model --version v2
  kestrel model publish ./k7 --version k7 --model knuckle-top
  kestrel model publish export/model.onnx --version v2
  kestrel model publish oci://registry.example.com/vision/cracks:v2 --version v2 --meta run=4711
  kestrel model publish models:/cracks@champion --version v2 --model-json model.json
  kestrel model publish --from v2 --version v2b --reason "the labels were wrong, not the model"`,
		Args: arguments(0, 1),
	}
	cmd.Flags().Var(&version, "version", "the new version's name (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("version"))
	cmd.Flags().Var(&from, "from", "take the bytes of this published version; needs --reason")
	meta := cmd.Flags().StringArray("meta", nil, "a note to keep with the version, as `KEY=VALUE`; may be repeated")
	name := cmd.Flags().String("model", fleet.ModelName("").String(), "the `name` under which stations ask for it")
	specFile := cmd.Flags().String("model-json", "", "the model.json `file` of a model from MLflow, in place of one that was logged with it")
	cmd.MarkFlagsMutuallyExclusive("from", "meta")
	cmd.MarkFlagsMutuallyExclusive("from", "model")
	options := changeFlags(cmd, false)
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
		switch {
		case (len(args) == 0) == (from.Version == ""):
			return badInput(errors.New("give either a model's folder, file or URL, or --from VERSION"))
		case cmd.Flags().Changed("model-json") && (*specFile == "" || len(args) == 0 || !strings.HasPrefix(args[0], registry.MLflowScheme)):
			return badInput(errors.New("--model-json names a file, and only for a model from MLflow: any other brings its own"))
		case len(args) == 0:
			return a.showChange(hq.Republish(ctx, from.Version, version.Version, options()))
		}
		metadata, err := parseMetadata(*meta)
		if err != nil {
			return err
		}
		req := api.PublishRequest{Options: options(), Metadata: metadata}
		req.Model.Name, err = fleet.ParseModelName(*name)
		if err := cmp.Or(err, fleet.CheckName(*name)); err != nil {
			return badInput(err)
		}
		remote, err := parseRemote(args[0], *specFile)
		if err != nil {
			return badInput(err)
		}
		if remote != nil {
			return a.showChange(a.uploadFromRegistry(ctx, hq, args[0], remote, version.Version, req))
		}
		return a.showChange(a.upload(ctx, hq, args[0], version.Version, req))
	})
	return cmd
}

// progressInterval is the time between two frames of an upload's progress. A quicker upload shows none.
const progressInterval = 200 * time.Millisecond

func (a *app) upload(ctx context.Context, hq *hqclient.Client, path string, v plan.Version, req api.PublishRequest) (api.Result, error) {
	var sent, size atomic.Int64
	showing, stop := context.WithCancel(ctx)
	var shower sync.WaitGroup
	defer shower.Wait()
	defer stop()
	shower.Go(func() {
		live := liveView{out: a.stderr}
		defer live.erase()
		for clock.Sleep(showing, progressInterval) {
			live.progress(string(v), sent.Load(), size.Load(), uploadStage(sent.Load(), size.Load()))
		}
	})
	gathered, err := runtime.Gather(ctx, path)
	if err != nil {
		return api.Result{}, badInput(err)
	}
	defer gathered.Discard()
	model, err := chooseUpload(ctx, hq, gathered, v)
	if err != nil {
		return api.Result{}, err
	}
	size.Store(model.Len())
	return hq.PublishAs(ctx, v, model, req, sent.Store)
}

// chooseUpload takes an earlier release's form of the files if HQ knows that under this name, or only as withdrawn. Publishing that
// version again then changes nothing, and the files of a withdrawn one are still recognised.
func chooseUpload(ctx context.Context, hq *hqclient.Client, g *runtime.Gathered, v plan.Version) (*modelstore.Upload, error) {
	if len(g.Earlier) == 0 {
		return g.Upload, nil
	}
	models, err := hq.Models(ctx)
	if err != nil {
		return nil, err
	}
	chosen := g.Upload
	for _, form := range append(slices.Clone(g.Earlier), g.Upload) {
		for _, m := range models {
			switch {
			case m.Digest != form.Model.Digest:
			case m.Version == v:
				return form, nil
			case m.Withdrawn:
				broughtBack := func(other api.Model) bool { return other.Digest == m.Digest && !other.Withdrawn }
				if !slices.ContainsFunc(models, broughtBack) {
					chosen = form
				}
			}
		}
	}
	return chosen, nil
}

func uploadStage(sent, size int64) string {
	switch {
	case size == 0:
		return "reading the model"
	case sent < size:
		return fmt.Sprintf("uploading, %d%% of %s", 100*sent/size, words.Size(size))
	}
	return "waiting for a majority of replicas to hold it"
}

func (a *app) modelListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the published versions and where each stands",
		Args:  arguments(0, 0),
		RunE: a.atHQ(func(ctx context.Context, hq *hqclient.Client, _ []string) error {
			models, err := hq.Models(ctx)
			if err != nil {
				return err
			}
			return a.show(models, func(p *page) {
				rows := [][]span{header("VERSION", "SIZE", "DIGEST", "PUBLISHED", "BY", "STATE")}
				for _, m := range models {
					rows = append(rows, []span{
						plain.of("%s", m.Version), plain.of("%s", words.Size(m.Size)), faint.of("%.12s", m.Digest),
						plain.of("%s", localTime(m.Published)), plain.of("%s", m.By), modelState(m),
					})
				}
				if slices.ContainsFunc(models, func(m api.Model) bool { return m.Name != "" }) {
					rows[0] = slices.Insert(rows[0], 1, header("MODEL")...)
					for i, m := range models {
						rows[i+1] = slices.Insert(rows[i+1], 1, plain.of("%s", m.Name))
					}
				}
				p.table("", rows)
			})
		}),
	}
}

func heldOn(m api.Model) string {
	var on []fleet.Scope
	for _, held := range m.Held {
		on = append(on, held.Scope)
	}
	return prose.Some(on)
}

func modelState(m api.Model) span {
	switch {
	case m.Withdrawn && m.Deleted:
		return alarm.of("withdrawn, deleted")
	case m.Withdrawn:
		return alarm.of("withdrawn")
	case m.Deleted:
		return faint.of("deleted")
	case m.Rollout.Active():
		return active.of("candidate (%s)", m.Rollout)
	case len(m.Held) > 0 && m.GoodOn > 0:
		return wary.of("good on %s, but held on %s", prose.Count(m.GoodOn, "line"), heldOn(m))
	case len(m.Held) > 0:
		return wary.of("held on %s", heldOn(m))
	case m.GoodOn > 0:
		return well.of("good on %s", prose.Count(m.GoodOn, "line"))
	case m.Proven:
		return plain.of("superseded")
	}
	return plain.of("published")
}

func (a *app) modelDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "delete VERSION",
		Short:   "Free a version's bytes at HQ",
		Long:    "Frees a version's bytes at HQ; its name stays taken. HQ refuses while any line runs it or could fall back to it.",
		Example: "  kestrel model delete v2",
		Args:    arguments(1, 1),
	}
	options := changeFlags(cmd, false)
	cmd.RunE = a.onVersion(func(ctx context.Context, hq *hqclient.Client, v plan.Version, _ []string) error {
		return a.showChange(hq.DeleteModel(ctx, v, options()))
	})
	return cmd
}
