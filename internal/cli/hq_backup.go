package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/hq"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

func (a *app) hqBackupCommand() *cobra.Command {
	var replace bool
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save HQ's plans, history and models to a file",
		Long: `Saves HQ's plans, history and models as a tar file. FILE appears only once the backup is whole.
It holds the webhooks' secrets, but none of the cluster's keys: a restore also needs the replicas' identity folders.
It needs a token with the role backup or admin. An empty HQ gives no backup, and --replace overwrites none that has
changes which HQ lacks.`,
		Example: "  kestrel hq backup hq-monday.tar",
		Args:    arguments(1, 1),
		RunE: a.atHQ(func(ctx context.Context, client *hqclient.Client, args []string) error {
			size, err := saveBackup(ctx, client, args[0], replace)
			if err != nil {
				return err
			}
			return a.show(map[string]any{"file": args[0], "size": size}, func(p *page) {
				p.line(plain.of("saved a backup of %s to %s", words.Size(size), args[0]))
			})
		}),
	}
	cmd.Flags().BoolVar(&replace, "replace", false, "overwrite FILE if it exists")
	return cmd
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
	var query api.BackupQuery
	if old, err := os.Open(path); err == nil {
		query = hq.QueryToReplace(old)
		_ = old.Close() // it was only read
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err != nil {
		return 0, badInput(err)
	}
	defer func() { _ = file.Cleanup() }() // it leaves a finished file alone
	if err := client.Backup(ctx, file, query); err != nil {
		return 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return 0, err
	}
	return info.Size(), durable.Sync(filepath.Dir(path))
}

func (a *app) hqRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE --reason TEXT",
		Short: "Make a backup HQ's state",
		Long: `Makes a backup HQ's state. A majority of replicas must be running; their disks may be empty.
The epoch jumps ahead and rollouts are paused. Each plant gets a plan again once HQ has learned from it
what was rolled back or made good since the backup.`,
		Example: `  kestrel hq restore hq-monday.tar --reason "all three disks were lost"`,
		Args:    arguments(1, 1),
	}
	reason := reasonFlag(cmd, true)
	replace := cmd.Flags().Bool("replace", false, "go ahead although HQ may hold changes that the backup lacks")
	drill := cmd.Flags().Bool("drill", false, "for a drill on an empty, spare HQ, which then serves no plant and sends no webhook")
	cmd.RunE = a.atHQ(func(ctx context.Context, client *hqclient.Client, args []string) error {
		file, err := openBackup(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		return a.showChange(client.Restore(ctx, file, api.RestoreQuery{Reason: *reason, Replace: *replace, Drill: *drill}))
	})
	return cmd
}

func openBackup(path string) (*os.File, error) {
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
		file, err := openBackup(args[0])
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
