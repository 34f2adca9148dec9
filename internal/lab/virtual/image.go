package virtual

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// imageSuffix names the copy of a folder, beside it.
const imageSuffix = ".image"

// takeImage copies a folder, if there is one, with its files' modes and dates.
func takeImage(folder string) error {
	if _, err := os.Stat(folder); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	image, files := folder+imageSuffix, os.DirFS(folder)
	if err := os.CopyFS(image, files); err != nil {
		return err
	}
	return fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type() == fs.ModeSymlink {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		path := filepath.Join(image, name)
		return errors.Join(os.Chmod(path, info.Mode()), os.Chtimes(path, info.ModTime(), info.ModTime()))
	})
}

// putImageBack makes a folder what it was at takeImage.
func putImageBack(folder string) error {
	if err := os.RemoveAll(folder); err != nil {
		return err
	}
	if err := os.Rename(folder+imageSuffix, folder); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
