package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/hq"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

func (a *app) hqBackupCommand() *cobra.Command {
	var replace bool
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save HQ's plans, history and models to a file",
		Long: `Saves HQ's plans, history and models as a tar file. FILE appears only once the backup is whole; - is standard output.
It holds the webhooks' secrets, but none of the cluster's keys: a restore also needs the replicas' identity folders.
It needs a token with the role backup or admin. An empty HQ gives no backup, and --replace overwrites none that has
changes which HQ lacks.`,
		Example: "  kestrel hq backup hq-monday.tar",
		Args:    arguments(1, 1),
		RunE: a.atHQ(func(ctx context.Context, client *hqclient.Client, args []string) error {
			if args[0] == "-" {
				return a.streamBackup(ctx, client)
			}
			size, err := saveBackup(ctx, client, args[0], replace)
			if err != nil {
				return err
			}
			a.confirmBackup(ctx, client)
			return a.showLine(map[string]any{"file": args[0], "size": size}, "saved a backup of %s to %s", words.Size(size), args[0])
		}),
	}
	cmd.Flags().BoolVar(&replace, "replace", false, "overwrite FILE if it exists")
	return cmd
}

func (a *app) streamBackup(ctx context.Context, client *hqclient.Client) error {
	if screenOf(a.stdout).terminal {
		return badInput(errors.New("a backup is not for a terminal: name a file, or send it down a pipe"))
	}
	if err := client.Backup(ctx, a.stdout, api.BackupQuery{}); err != nil {
		return err
	}
	a.confirmBackup(ctx, client)
	return nil
}

func (a *app) confirmBackup(ctx context.Context, client *hqclient.Client) {
	if err := client.BackupSaved(ctx); err != nil {
		a.notef("The backup is saved, but HQ could not be told, so its metric still counts from the one before: %v\n", err)
	}
}

func saveBackup(ctx context.Context, client *hqclient.Client, path string, replace bool) (size int64, err error) {
	switch info, err := os.Lstat(path); {
	case err != nil:
	case !info.Mode().IsRegular():
		return 0, badInput(fmt.Errorf("%s is not a plain file", path))
	case info.Size() > 0 && !replace:
		// Typing backup for restore on an emptied HQ would destroy the only copy.
		return 0, badInput(fmt.Errorf("%s exists: choose another name, or give --replace to overwrite it", path))
	}
	query, err := queryToReplace(path)
	if err != nil {
		return 0, badInput(fmt.Errorf("%s may have changes that HQ lacks, so move it away first: %w", path, err))
	}
	mayReplace := func(other fs.FileInfo) bool { return other.Mode().IsRegular() && (replace || other.Size() == 0) }
	return saveFile(path, mayReplace, func(file *os.File) error { return client.Backup(ctx, file, query) })
}

func queryToReplace(path string) (api.BackupQuery, error) {
	old, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return api.BackupQuery{}, nil
	} else if err != nil {
		return api.BackupQuery{}, err
	}
	defer old.Close()
	return hq.QueryToReplace(old)
}

// createPartial returns a hidden file beside the path, which is locked while it is open. It first removes those that
// nobody has locked, since a backup that is killed leaves its file.
func createPartial(path string) (*os.File, error) {
	lock := func(f *os.File) error { return syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }
	dir, prefix := filepath.Dir(path), "."+filepath.Base(path)+".partial-"
	entries, _ := os.ReadDir(dir) // a folder may take files that it does not list
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefix) || !entry.Type().IsRegular() {
			continue
		}
		if left, err := os.OpenFile(filepath.Join(dir, entry.Name()), os.O_WRONLY, 0); err == nil {
			if lock(left) == nil {
				_ = os.Remove(left.Name()) // the next backup tries again
			}
			_ = left.Close()
		}
	}
	file, err := os.CreateTemp(dir, prefix)
	if err == nil {
		_ = lock(file) // where locks fail, so do those that would remove it
	}
	return file, err
}

func (a *app) openBackup(path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(os.Stdin), nil
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil, badInput(fmt.Errorf("%s is a folder, not a backup", path))
	}
	file, err := os.Open(path)
	return file, badInput(err)
}

func (a *app) hqVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a backup without restoring it",
		Long: `Reads the whole backup, and checks its state and every byte of its models, as a restore would.
It needs no HQ and no token. With --identity it also checks that a copy of a replica's identity folder fits the backup.`,
		Example: "  kestrel hq verify hq-monday.tar --identity /safe/cluster/hq1",
		Args:    arguments(1, 1),
	}
	identity := cmd.Flags().String("identity", "", "the copy of a replica's identity `folder` that a restore would use")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := a.openBackup(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		contents, err := hq.VerifyBackup(cmd.Context(), file)
		if err != nil {
			return badInput(fmt.Errorf("%s: %w", args[0], err))
		}
		if *identity != "" {
			if err := hq.VerifyIdentity(*identity, contents.Cluster); err != nil {
				return badInput(fmt.Errorf("%s is whole, but a restore cannot use %s: %w", args[0], *identity, err))
			}
		}
		return a.show(contents, func(p *page) {
			p.line(plain.of("%s is a whole backup of cluster %s, taken at %s", args[0], contents.Cluster, contents.Time.Format(time.RFC3339)))
			p.line(plain.of("It has epoch %d, %s, %s and the files of %s.", contents.Epoch,
				prose.Count(contents.Plants, "plant"), prose.Count(contents.Changes, "change"), prose.Count(len(contents.Models), "version")))
			if *identity != "" {
				p.line(plain.of("%s has that cluster's keys.", *identity))
			}
		})
	}
	return cmd
}
