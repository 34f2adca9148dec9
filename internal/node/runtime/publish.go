package runtime

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kestrel/internal/node/runtime/onnxfile"
)

// Check reports why no node could load the model at path, as far as that shows without loading it.
// path is a folder, or a file as Gather takes it.
func Check(path string) error {
	_, err := chosenFiles(path)
	return err
}

// Gather checks the model at path, and returns a folder that holds it until discard is called.
//
// A folder is a model as it stands. A file stands for the model that the model.json beside it describes, and that alone is
// copied to a temporary folder: whatever else lies beside it, such as training data, must not travel to every plant.
func Gather(path string) (dir string, discard func(), err error) {
	files, err := chosenFiles(path)
	if err != nil || files == nil {
		return path, func() {}, err
	}
	copied, err := os.MkdirTemp("", "kestrel-model-")
	if err != nil {
		return "", nil, err
	}
	discard = func() { _ = os.RemoveAll(copied) }
	for _, name := range files {
		if err := copyFile(filepath.Join(copied, name), filepath.Join(filepath.Dir(path), name)); err != nil {
			discard()
			return "", nil, err
		}
	}
	return copied, discard, nil
}

// chosenFiles checks a model, and returns the files that a file stands for, or nil for a folder.
func chosenFiles(path string) ([]string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		_, err := modelFiles(path)
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is neither a folder nor a plain file", path)
	}
	dir, name := filepath.Split(path)
	if _, err := os.Stat(dir + SpecFile); errors.Is(err, fs.ErrNotExist) {
		return nil, undescribed(path)
	}
	files, err := modelFiles(dir)
	if err == nil && !slices.Contains(files, name) {
		err = fmt.Errorf("%s is not a file of the model that %s describes: give it a folder and a %s of its own", path, dir+SpecFile, SpecFile)
	}
	return files, err
}

// modelFiles checks the model in dir, and lists each file that it needs once.
func modelFiles(dir string) ([]string, error) {
	s, err := readSpec(filepath.Join(dir, SpecFile))
	if err != nil {
		return nil, err
	}
	files, err := s.needs(dir)
	files = append(files, SpecFile)
	slices.Sort(files)
	return slices.Compact(files), err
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
