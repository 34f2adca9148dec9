package runtime

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"kestrel/internal/modelstore"
	"kestrel/internal/platform/clock"
)

// settleTime is how long a model's files must have been left alone. It covers the copies that this machine cannot see
// as open files, such as those to a shared folder, and the moment between two files of one copy.
const settleTime = 2 * time.Second

// listing has the plain files of a model by path, as they were at one moment.
type listing map[string]fs.FileInfo

// listFiles lists the files at or under the paths. What is no plain file is left for the upload to refuse.
func listFiles(paths []string) (listing, error) {
	files := listing{}
	for _, root := range paths {
		root, err := filepath.EvalSymlinks(root)
		if err != nil {
			return nil, err
		}
		err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil || !entry.Type().IsRegular():
				return err
			case len(files) > modelstore.MaxFiles:
				return fs.SkipAll
			}
			files[path], err = entry.Info()
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

// settle waits until the newest file is settleTime old.
func (l listing) settle(ctx context.Context) error {
	var wait time.Duration
	for _, info := range l {
		wait = max(wait, settleTime-time.Since(info.ModTime()))
	}
	// A file from a machine whose clock is ahead costs no longer a wait than a new one.
	if wait > 0 && !clock.Sleep(ctx, min(wait, settleTime)) {
		return ctx.Err()
	}
	return nil
}

// checkWritten refuses a file whose end has never been written, as when a copy from another machine sets the size first and
// then stalls. A runner's own format may end in zeros, but the file system tells those from a hole. It comes before any
// reading, after which room that was only reserved can count as data.
func (l listing) checkWritten() error {
	for path, info := range l {
		if info.Size() < unfilledTail {
			continue
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		_, err = file.Seek(info.Size()-unfilledTail, unix.SEEK_DATA)
		_ = file.Close() // nothing was written
		if errors.Is(err, unix.ENXIO) {
			return fmt.Errorf("%s ends in a MiB that was never written, as a copy does that has not ended; "+
				"if it is whole, publish a copy without holes, as 'cp --sparse=never' makes on a disk that does not compress", path)
		}
	}
	return nil
}

// checkSame reports a file that has changed, come or gone since the earlier listing, or that is open for writing.
func (l listing) checkSame(earlier listing) error {
	unfinished := func(path, how string) error {
		return fmt.Errorf("%s %s, so the model is still being written; publish it once the copy or export has ended", path, how)
	}
	for path, now := range l {
		if then := earlier[path]; then == nil || then.Size() != now.Size() || !then.ModTime().Equal(now.ModTime()) || !os.SameFile(then, now) {
			return unfinished(path, "has just changed")
		}
		if openForWriting(path) {
			return unfinished(path, "is open for writing")
		}
	}
	for path := range earlier {
		if l[path] == nil {
			return unfinished(path, "has just gone")
		}
	}
	return nil
}
