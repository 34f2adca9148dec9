package runtime

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

// lfsPointer starts the few lines that a checkout without Git LFS has in the place of a large file.
const lfsPointer = "version https://git-lfs"

// checkPointers looks at every file, since a runner may read any of them.
func (l listing) checkPointers() error {
	for path := range l {
		if err := checkPointerFile(path); err != nil {
			return err
		}
	}
	return nil
}

func checkPointerFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, int64(len(lfsPointer))))
	if err != nil {
		return err
	}
	return checkPointer(path, start)
}

func checkPointer(path string, start []byte) error {
	if bytes.HasPrefix(start, []byte(lfsPointer)) {
		return fmt.Errorf("%s is a Git LFS pointer; run `git lfs pull` to get the file", path)
	}
	return nil
}
