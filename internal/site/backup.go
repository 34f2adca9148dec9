package site

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
	"kestrel/internal/site/backup"
	"kestrel/internal/site/ledger"
	"kestrel/internal/site/mappings"
	"kestrel/internal/site/mqtt"
	"kestrel/internal/site/references"
)

// The folders in an agent's data folder.
const (
	ledgerName     = "ledger"
	referencesName = "references"
	mqttName       = "mqtt"
	restoringName  = "restoring"
)

// backupStall ends a backup that nobody reads, since the file that it has open cannot give up its room.
const backupStall = time.Minute

var errMayLack = errors.New("this site agent may lack what the other has: ask that one")

// checkWhole fails unless a backup has all that the plant's agents have.
func (s *site) checkWhole(ctx context.Context) error {
	hasOtherAgent := len(s.agents().Unrevoked(s.currentPlan())) > 0
	if hasOtherAgent && s.isolated() || s.ledger.BackupMayLack(ctx) || s.references.MayLack(ctx) || s.mappings.MayLack(ctx) {
		return errMayLack
	}
	return nil
}

func (s *site) serveBackup(w http.ResponseWriter, r *http.Request) {
	who, err := s.authorize(r, plan.PlantOperator)
	partial := r.URL.Query().Get("partial") == "true"
	if err == nil && !partial {
		err = s.checkWhole(r.Context())
	}
	if err == nil {
		err = s.ledger.Gather(r.Context())
	}
	if err != nil {
		rpc.WriteError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/x-tar")
	out := bufio.NewWriterSize(impatientWriter{w}, 256<<10)
	if err := errors.Join(s.writeBackup(r.Context(), out, partial), out.Flush()); err != nil {
		slog.Warn("a backup was cut short", "by", who, "error", err)
		panic(http.ErrAbortHandler)
	}
	slog.Info("gave a backup", "by", who)
}

type impatientWriter struct{ http.ResponseWriter }

func (w impatientWriter) Write(data []byte) (int, error) {
	control := http.NewResponseController(w.ResponseWriter)
	_ = control.SetWriteDeadline(time.Now().Add(backupStall)) // this fails only where there is no socket
	defer func() { _ = control.SetWriteDeadline(time.Time{}) }()
	return w.ResponseWriter.Write(data)
}

// writeBackup leaves it without its sum if it has met damage, unless a partial one will do.
func (s *site) writeBackup(ctx context.Context, to io.Writer, partial bool) error {
	w, err := backup.NewWriter(to, backup.Header{Plant: s.Identity.Name.Plant(), Time: time.Now(), Cluster: s.Identity.Cluster()})
	if err == nil {
		err = s.ledger.Backup(ctx, w, ledgerName, partial)
	}
	if err == nil {
		err = cmp.Or(s.references.Backup(ctx, w, referencesName, partial), s.mappings.Backup(w))
	}
	if err != nil {
		return err
	}
	return w.Close()
}

// ErrOtherCluster refuses records whose epochs mean nothing here. Traces would take them for proof that no later gap matters.
var ErrOtherCluster = errors.New("records do not move to another cluster")

// restoredName has the cluster of the backups that a data folder has taken.
const (
	restoredName   = "restored-cluster.json"
	restoredFormat = 1
)

func checkRestoredCluster(data, cluster string) error {
	var restored string
	switch err := durable.Load(filepath.Join(data, restoredName), restoredFormat, &restored); {
	case errors.Is(err, durable.ErrNewerFormat):
		return err
	case err == nil && restored != cluster:
		return fmt.Errorf("%w: %s has a backup of cluster %.40q, not of %.40q, so move that folder away", ErrOtherCluster, data, restored, cluster)
	}
	return nil
}

// Restore adds a backup to the data folder of a stopped agent. It changes nothing before it has checked all of the backup,
// removes no record, label, reference or mapping, and may be repeated.
func Restore(cfg config.Machine, from *backup.Reader) error {
	data := cfg.Data
	// An agent that has yet to enrol checks the cluster when it starts.
	if id, err := pki.Load(cfg.Identity); err == nil && from.Cluster != "" && from.Cluster != id.Cluster() {
		return fmt.Errorf("%w: the backup is of cluster %.40q, and this agent is of %s", ErrOtherCluster, from.Cluster, id.Cluster())
	}
	return whileStopped(data, func() error {
		staged := filepath.Join(data, restoringName)
		defer os.RemoveAll(staged)
		if err := errors.Join(os.RemoveAll(staged), from.Extract(staged)); err != nil {
			return err
		}
		if from.Cluster != "" {
			if err := checkRestoredCluster(data, from.Cluster); err != nil {
				return err
			}
			if err := durable.Save(filepath.Join(data, restoredName), restoredFormat, from.Cluster); err != nil {
				return err
			}
		}
		if cfg.MQTT != nil && cfg.MQTT.Verdicts {
			if err := mqtt.Rewind(filepath.Join(data, mqttName)); err != nil {
				return err
			}
		}
		return errors.Join(
			ledger.Restore(filepath.Join(staged, ledgerName), filepath.Join(data, ledgerName)),
			references.Restore(filepath.Join(staged, referencesName), filepath.Join(data, referencesName)),
			mappings.Restore(staged, data),
		)
	})
}

func whileStopped(data string, change func() error) error {
	if info, err := os.Stat(data); err == nil {
		if owner, ok := info.Sys().(*syscall.Stat_t); ok && int(owner.Uid) != os.Geteuid() {
			return fmt.Errorf("run this as the user who owns %s, or the agent could not read its files", data)
		}
	}
	lock, err := durable.Lock(data)
	if errors.Is(err, durable.ErrLocked) {
		return fmt.Errorf("stop the site agent first: %w", err)
	} else if err != nil {
		return err
	}
	defer lock.Close()
	return change()
}
