package runtime

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/modelstore"
	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/internal/node/runtime/picture"
	"kestrel/internal/plan"
)

// Check reports why the model at path could not be published as a new one, as far as that shows without loading it.
// path is a folder, or a file as Gather takes it.
func Check(path string) error {
	s, err := inspect(path)
	if err != nil {
		return err
	}
	if child, ok := s.spec.(*childSpec); ok {
		if revivals := child.revivals(); len(revivals) > 0 {
			return revivals[0]
		}
	}
	return nil
}

// Needs checks a model, and returns what HQ must know of it.
func Needs(files *modelstore.Upload) (api.ModelNeeds, error) {
	s, err := inspect(files.Dir())
	if err != nil {
		return api.ModelNeeds{}, err
	}
	needs := s.spec.needs()
	own := api.VariantNeeds{Weights: files.Weights()}
	if variants := s.spec.variants(); len(variants) > 0 {
		needs.Variants, err = variantNeeds(files, variants)
	} else {
		own, err = runNeeds(files, s.spec)
	}
	if err != nil {
		return needs, err
	}
	needs.Weights, needs.Runner, needs.Bundled = own.Weights, own.Runner, own.Bundled
	if child, ok := s.spec.(*childSpec); ok {
		if needs.Tuning, err = tuningOf(files, child); err != nil {
			return needs, err
		}
		needs.FolderDigests, err = folderDigests(files, child.text)
	}
	return needs, err
}

// runNeeds says what runs the files.
func runNeeds(files *modelstore.Upload, s spec) (needs api.VariantNeeds, err error) {
	needs.Weights = files.Weights()
	switch child, ok := s.(*childSpec); {
	case !ok:
	case child.bundled == "":
		needs.Runner = child.program()
	default:
		if needs.Bundled.Archs, err = archsOf(filepath.Join(files.Dir(), child.bundled), child.runtime); err == nil {
			needs.Bundled.Digest, err = files.FolderDigest(child.bundled)
		}
	}
	return needs, err
}

// folderDigests returns the digest that each release gives the folder from which the files were published, or none if
// publishing has recorded no decoder in their model.json.
func folderDigests(files *modelstore.Upload, text []byte) (digests []plan.Digest, _ error) {
	for _, recorded := range []picture.Decoder{picture.Strict, picture.Turbo} {
		written := bytes.Replace(text, opening(recorded), []byte("{"), 1)
		if !bytes.Equal(withDecoder(written, recorded), text) {
			continue
		}
		// Recording a decoder drops a byte order mark.
		marked := append([]byte("\ufeff"), written...)
		for _, form := range [][]byte{written, marked, withDecoder(written, picture.Turbo), withDecoder(written, picture.Strict)} {
			other, err := files.With(SpecFile, form)
			if err != nil {
				return nil, err
			}
			digests = append(digests, other.Model.Digest)
		}
	}
	return digests, nil
}

// withDecoder puts the field on the line of the opening brace, so that errors name the lines of the user's own file.
func withDecoder(text []byte, decoder picture.Decoder) []byte {
	return bytes.Replace(text, []byte("{"), opening(decoder), 1)
}

func opening(decoder picture.Decoder) []byte { return fmt.Appendf(nil, `{"decoder": %q, `, decoder) }

// Gathered is a model that is ready to be uploaded, until Discard is called.
type Gathered struct {
	// Upload has the decoder recorded in its model.json, so that no later release changes the pixels that it sees.
	Upload *modelstore.Upload
	// Earlier has the same model as releases 2 and 1 would have uploaded it, if that differs.
	Earlier []*modelstore.Upload
	copied  string
}

// Discard removes what Gather has copied.
func (g *Gathered) Discard() {
	if g.copied != "" {
		_ = os.RemoveAll(g.copied)
	}
}

// Gather checks and reads the model at path, and refuses one that is still being written.
//
// A folder is a model as it stands. A file stands for the model that the model.json beside it describes, and that alone is
// copied to a temporary folder: whatever else lies beside it, such as training data, must not travel to every plant.
func Gather(ctx context.Context, path string) (*Gathered, error) {
	s, err := inspect(path)
	if err != nil {
		return nil, err
	}
	if err := s.listing.settle(ctx); err != nil {
		return nil, err
	}
	if _, byRunner := s.spec.(*childSpec); byRunner {
		if err := s.listing.checkWritten(); err != nil {
			return nil, err
		}
	}
	g := &Gathered{}
	readErr := g.read(s)
	// A change explains a failed reading better than that reading's error does.
	now, err := inspect(path)
	if err == nil {
		err = now.listing.checkSame(s.listing)
	}
	if err = cmp.Or(err, readErr); err != nil {
		g.Discard()
		return nil, err
	}
	return g, nil
}

func (g *Gathered) read(s *source) (err error) {
	if s.chosen != nil {
		if g.copied, err = os.MkdirTemp("", "kestrel-model-"); err != nil {
			return err
		}
		for _, name := range s.chosen {
			if err := copyFile(filepath.Join(g.copied, name), filepath.Join(s.dir, name)); err != nil {
				return err
			}
		}
	}
	asWritten, err := modelstore.Scan(cmp.Or(g.copied, s.dir))
	child, ok := s.spec.(*childSpec)
	if err != nil || !ok || !child.lacksDecoder() {
		g.Upload = asWritten
		return err
	}
	turbo, err := asWritten.With(SpecFile, withDecoder(child.text, picture.Turbo))
	if err != nil {
		return err
	}
	g.Earlier = []*modelstore.Upload{turbo, asWritten}
	g.Upload, err = asWritten.With(SpecFile, withDecoder(child.text, picture.Strict))
	return err
}

// source is a checked model on this machine's disk.
type source struct {
	spec spec
	dir  string
	// chosen lists the files in dir that belong to the model. It is nil if all do.
	chosen  []string
	listing listing
}

func inspect(path string) (*source, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	s, name := &source{dir: path}, ""
	if !info.IsDir() {
		if !info.Mode().IsRegular() {
			return nil, fmt.Errorf("%s is neither a folder nor a plain file", path)
		}
		s.dir, name = filepath.Split(path)
		if _, err := os.Stat(s.dir + SpecFile); errors.Is(err, fs.ErrNotExist) {
			return nil, undescribed(path)
		}
	}
	if s.spec, err = readSpec(filepath.Join(s.dir, SpecFile)); err != nil {
		return nil, err
	}
	files, err := filesOf(s.spec, s.dir)
	if err != nil {
		return nil, err
	}
	paths := []string{s.dir}
	if name != "" {
		s.chosen = slices.Compact(slices.Sorted(slices.Values(append(files, SpecFile))))
		if !slices.Contains(s.chosen, name) {
			return nil, fmt.Errorf("%s is not a file of the model that %s describes: give it a folder and a %s of its own", path, s.dir+SpecFile, SpecFile)
		}
		paths = nil
		for _, name := range s.chosen {
			paths = append(paths, filepath.Join(s.dir, name))
		}
	}
	if s.listing, err = listFiles(paths); err != nil {
		return nil, err
	}
	return s, s.listing.checkPointers()
}

// undescribed refuses bare weights. Nothing in them says how to scale a picture or which score rejects, and a wrong
// guess would give wrong verdicts and no error.
func undescribed(path string) error {
	known := ""
	if graph, err := onnxfile.Read(path); err == nil {
		known = fmt.Sprintf("\nThis model takes %s, and gives %s.", list(graph.Inputs), list(graph.Outputs))
	}
	return fmt.Errorf("%s needs a %s beside it, which tells a node what to feed it and which score rejects a part, such as\n  %s%s",
		path, SpecFile, exampleSpec, known)
}

func copyFile(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
