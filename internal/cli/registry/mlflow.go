package registry

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kestrel/internal/modelstore"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/internal/platform/yamlfile"
)

// MLflowScheme begins a reference, as in models:/NAME/VERSION.
const MLflowScheme = "models:/"

// loggedSpec is where log_model(extra_files=["model.json"]) puts that file.
const loggedSpec = "extra_files/" + runtime.SpecFile

var mlflowReference = regexp.MustCompile(`^([^/]+)(?:/(\d+)|@([\w-]+))$`)

// MLflowModel is a version of a model in MLflow's registry.
type MLflowModel struct {
	server               *mlflowServer
	name, version, alias string
	// spec, unless nil, takes the place of the model.json that was logged.
	spec []byte
	// room is what its files have left of a model's limit.
	room int64
}

// ParseMLflow reads a reference that lacks its MLflowScheme, and MLflow's variables. It calls nobody.
func ParseMLflow(reference string, spec []byte) (*MLflowModel, error) {
	parts := mlflowReference.FindStringSubmatch(reference)
	// MLflow answers the alias "latest" with the newest version of just one stage, which may be the archived one.
	if parts == nil || strings.EqualFold(parts[3], "latest") {
		return nil, fmt.Errorf("write the model as %[1]sNAME/VERSION, with the version's number, or as %[1]sNAME@ALIAS, with an alias other than latest", MLflowScheme)
	}
	server, err := mlflowFromEnvironment()
	return &MLflowModel{server: server, name: parts[1], version: parts[2], alias: parts[3], spec: spec, room: modelstore.MaxSize}, err
}

// Pull writes the ONNX flavor, its external data and the model.json into an empty folder. Nothing else comes, since an
// input example or training code must not travel to every plant. "source" has the version's number, as an alias can move.
func (m *MLflowModel) Pull(ctx context.Context, dir string) (metadata map[string]string, _ error) {
	defer m.server.client.CloseIdleConnections()
	metadata, err := m.resolve(ctx)
	if err != nil {
		return nil, err
	}
	flavor, err := m.onnxFlavor(ctx)
	if err != nil {
		return nil, err
	}
	logged := slices.ContainsFunc(field(flavor, "extra_files").List(), func(v yamlfile.Value) bool { return field(v, "path").Text("") == loggedSpec })
	switch {
	case m.spec != nil:
		err = os.WriteFile(filepath.Join(dir, runtime.SpecFile), m.spec, 0o600)
	case logged:
		err = m.save(ctx, loggedSpec, dir, runtime.SpecFile)
	default:
		err = fmt.Errorf("%w: it has no model.json, which tells a node what to feed it and which score rejects a part: "+
			`give one with --model-json FILE, or log the model with extra_files=["model.json"]`, modelstore.ErrBadModel)
	}
	if err != nil {
		return nil, err
	}
	return metadata, m.saveONNX(ctx, field(flavor, "data").Text(""), dir)
}

func (m *MLflowModel) resolve(ctx context.Context) (metadata map[string]string, _ error) {
	call, query := "model-versions/get", url.Values{"name": {m.name}, "version": {m.version}}
	if m.alias != "" {
		call, query = "registered-models/alias", url.Values{"name": {m.name}, "alias": {m.alias}}
	}
	text, err := m.server.read(ctx, "api/2.0/mlflow/"+call, query)
	if errors.Is(err, errNoSuchCall) {
		// Under a --static-prefix, MLflow has its files, and this copy of its API.
		text, err = m.server.read(ctx, "ajax-api/2.0/mlflow/"+call, query)
	}
	if err != nil {
		return nil, err
	}
	var answer struct {
		Found struct {
			Version string `json:"version"`
			Status  string `json:"status"`
			Run     string `json:"run_id"`
		} `json:"model_version"`
	}
	if json.Unmarshal(text, &answer) != nil || answer.Found.Version == "" {
		return nil, fmt.Errorf("%s does not answer as MLflow does", m.server.url)
	}
	if status := cmp.Or(answer.Found.Status, "READY"); status != "READY" {
		return nil, fmt.Errorf("its status is %.80q, and not READY", status)
	}
	m.version = answer.Found.Version
	metadata = map[string]string{"source": MLflowScheme + m.name + "/" + m.version, "mlflow.server": m.server.url.String()}
	for key, value := range map[string]string{"mlflow.alias": m.alias, "mlflow.run": answer.Found.Run} {
		if value != "" {
			metadata[key] = value
		}
	}
	return metadata, nil
}

// pathArtifact gives a version's file wherever it is stored, so that this program needs no client or key for S3 and the like.
const pathArtifact = "model-versions/get-artifact"

func (m *MLflowModel) artifact(path string) url.Values {
	return url.Values{"name": {m.name}, "version": {m.version}, "path": {path}}
}

func (m *MLflowModel) onnxFlavor(ctx context.Context) (flavor yamlfile.Value, _ error) {
	text, err := m.server.read(ctx, pathArtifact, m.artifact("MLmodel"))
	if err != nil {
		return flavor, fmt.Errorf("MLmodel: %w", err)
	}
	root, err := yamlfile.Parse("MLmodel", text)
	if err != nil {
		return flavor, fmt.Errorf("%w: %w", modelstore.ErrBadModel, err)
	}
	if flavor = field(field(root, "flavors"), "onnx"); !flavor.Present() {
		return flavor, fmt.Errorf("%w: it lacks the ONNX flavor: export the model, and log it with mlflow.onnx.log_model", modelstore.ErrBadModel)
	}
	return flavor, nil
}

// field ignores the mapping's other fields, which are MLflow's own business.
func field(v yamlfile.Value, name string) yamlfile.Value {
	for _, e := range v.Entries() {
		if e.Key == name {
			return e.Value
		}
	}
	return yamlfile.Value{}
}

func (m *MLflowModel) saveONNX(ctx context.Context, file, dir string) error {
	if err := m.save(ctx, file, dir, file); err != nil {
		return err
	}
	graph, err := onnxfile.Read(filepath.Join(dir, file))
	if err != nil {
		return fmt.Errorf("%w: %.200q: %w", modelstore.ErrBadModel, file, err)
	}
	saved := map[string]bool{}
	for _, data := range graph.External {
		if name := filepath.Join(filepath.Dir(file), data.Location); !saved[name] {
			saved[name] = true
			if err := m.save(ctx, name, dir, name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *MLflowModel) save(ctx context.Context, artifact, dir, name string) error {
	if !filepath.IsLocal(name) {
		return fmt.Errorf("%w: %.200q is no file within the model", modelstore.ErrBadModel, name)
	}
	path := filepath.Join(dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	size, err := m.server.copy(ctx, file, m.room, pathArtifact, m.artifact(artifact))
	m.room -= size
	if errors.Is(err, errTooLarge) {
		err = fmt.Errorf("%w: it is larger than the limit of %d GiB", modelstore.ErrBadModel, modelstore.MaxSize>>30)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("%.200q: %w", artifact, err)
	}
	return nil
}
