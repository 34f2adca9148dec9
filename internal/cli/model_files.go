package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/cli/registry"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/yamlfile"
	"kestrel/internal/ui/words"
)

func parseMetadata(pairs []string) (map[string]string, error) {
	metadata := map[string]string{}
	for _, pair := range pairs {
		key, value, ok := strings.Cut(pair, "=")
		if _, twice := metadata[key]; !ok || twice {
			return nil, badInput(fmt.Errorf("--meta %.80q: give each key once, as KEY=VALUE", pair))
		}
		metadata[key] = value
	}
	return metadata, nil
}

// remoteModel is a model in a registry.
type remoteModel interface {
	Pull(ctx context.Context, dir string) (metadata map[string]string, _ error)
}

// parseRemote returns nil for a path on this machine. specFile is the value of --model-json.
func parseRemote(source, specFile string) (_ remoteModel, err error) {
	if reference, ok := strings.CutPrefix(source, registry.Scheme); ok {
		return registry.Parse(reference)
	}
	reference, ok := strings.CutPrefix(source, registry.MLflowScheme)
	if !ok {
		return nil, nil
	}
	var spec []byte
	if specFile != "" {
		if spec, err = yamlfile.Read(specFile); len(spec) == 0 {
			return nil, cmp.Or(err, fmt.Errorf("%s is empty", specFile))
		}
	}
	return registry.ParseMLflow(reference, spec)
}

// uploadFromRegistry publishes a model with what its registry says of it as metadata. The request's own keys come first.
func (a *app) uploadFromRegistry(ctx context.Context, hq *hqclient.Client, source string, artifact remoteModel, v plan.Version, req api.PublishRequest) (api.Result, error) {
	dir, err := os.MkdirTemp("", "kestrel-model-")
	if err != nil {
		return api.Result{}, exitWith(exitFailed, err)
	}
	defer os.RemoveAll(dir)
	a.progressf("fetching %s", source)
	metadata, err := artifact.Pull(ctx, dir)
	if errors.Is(err, modelstore.ErrBadModel) {
		return api.Result{}, badInput(fmt.Errorf("%s: %w", source, err))
	} else if err != nil {
		return api.Result{}, exitWith(exitFailed, fmt.Errorf("fetch %s: %w", source, err))
	}
	maps.Copy(metadata, req.Metadata)
	req.Metadata = metadata
	// 'oras push' of a folder, or of the files in one, keeps the folder's name.
	model := dir
	for entries, _ := os.ReadDir(model); len(entries) == 1 && entries[0].IsDir(); entries, _ = os.ReadDir(model) {
		model = filepath.Join(model, entries[0].Name())
	}
	return a.upload(ctx, hq, model, v, req)
}

func (a *app) modelShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "show VERSION",
		Short:   "Show a version with its metadata",
		Example: "  kestrel model show v2",
		Args:    arguments(1, 1),
		RunE: a.onVersion(func(ctx context.Context, hq *hqclient.Client, v plan.Version, _ []string) error {
			m, err := hq.Model(ctx, v)
			if err != nil {
				return err
			}
			return a.show(m, func(p *page) {
				rows := [][]span{
					cells("Version", string(m.Version)), {plain.of("State"), modelState(m)},
					cells("Size", words.Size(m.Size)), cells("Digest", m.Digest.String()),
					cells("Published", localTime(m.Published)+" by "+m.By),
				}
				if m.Name != "" {
					rows = append(rows, cells("Model", m.Name.String()))
				}
				if m.Runner != "" {
					rows = append(rows, cells("Runner", m.Runner))
				}
				if m.From != "" {
					rows = append(rows, cells("Files of", string(m.From)))
				}
				p.table("", rows)
				drawVariants(p, m.Variants)
				var metadata [][]span
				for _, key := range slices.Sorted(maps.Keys(m.Metadata)) {
					metadata = append(metadata, cells(key, m.Metadata[key]))
				}
				if len(metadata) > 0 {
					p.gap()
					p.table("", metadata)
				}
			})
		}),
	}
}

func drawVariants(p *page, variants []api.Variant) {
	var rows [][]span
	for _, fact := range words.Variants(variants) {
		rows = append(rows, cells(fact.Name, fact.Text))
	}
	if len(rows) > 0 {
		p.gap()
		p.table("", rows)
	}
}

func (a *app) modelGetCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "get VERSION DIR",
		Short:   "Download a version's files into a new folder",
		Long:    "Downloads a version's files into a new folder, which appears only once they match the version's digest.",
		Example: "  kestrel model get v2 ./v2",
		Args:    arguments(2, 2),
		RunE: a.onVersion(func(ctx context.Context, hq *hqclient.Client, v plan.Version, rest []string) error {
			dir := filepath.Clean(rest[0])
			if _, err := os.Lstat(dir); !errors.Is(err, fs.ErrNotExist) {
				return badInput(fmt.Errorf("%s is in the way: name a folder that does not exist yet", dir))
			}
			m, err := hq.Model(ctx, v)
			if err == nil {
				err = download(ctx, hq, m, dir)
			}
			if err != nil {
				return err
			}
			return a.print(m, func(w io.Writer) { fmt.Fprintf(w, "%s has the %s of %s\n", dir, words.Size(m.Size), v) })
		}),
	}
}

func download(ctx context.Context, hq *hqclient.Client, m api.Model, dir string) error {
	partial, err := os.MkdirTemp(filepath.Dir(dir), ".kestrel-model-")
	if err != nil {
		return badInput(fmt.Errorf("cannot make %s: %w", dir, errors.Unwrap(err)))
	}
	defer os.RemoveAll(partial)
	files := filepath.Join(partial, "files")
	if err := hq.ModelFiles(ctx, m.Version, func(archive io.Reader) error { return modelstore.Unpack(archive, files) }); err != nil {
		return err
	}
	got, err := modelstore.Scan(files)
	if err == nil && got.Model.Digest != m.Digest {
		err = fmt.Errorf("the files that came do not have the digest of %s: try again", m.Version)
	}
	if err == nil {
		err = durable.RenameDir(files, dir)
	}
	if err != nil {
		return exitWith(exitFailed, err)
	}
	return nil
}
