package hq

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrel/internal/hq/past"
	"kestrel/internal/hq/replica"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
)

// A backup is a tar archive of these files, in this order. Each model is in the form of an upload.
const (
	labelFile   = "backup.json"
	stateFile   = "state.json"
	modelPrefix = "models/"
	// Backups of releases 1 and 2 end there. sumFile has the hash of the starts, and of the models' entries, with those
	// parts of their manifests that nothing else checks.
	startsFile = "starts.json"
	sumFile    = "rest.sha256"

	maxLabel = 1 << 10
	maxState = replica.MaxSnapshot
)

// backupLabel is a backup's first file.
type backupLabel struct {
	Format  int         `json:"format"`
	Cluster string      `json:"cluster"`
	Epoch   plan.Epoch  `json:"epoch"`
	Time    time.Time   `json:"time"`
	State   plan.Digest `json:"state_sha256"`
	// Sum is the hash of those fields that the state cannot vouch for. Backups of releases 1 and 2 have none.
	Sum plan.Digest `json:"label_sha256,omitzero"`
	// records are the PAX records of the file's header, and seal is one of them.
	records map[string]string
	seal    string
}

func (l backupLabel) sum() plan.Digest {
	return sha256.Sum256(fmt.Appendf(nil, "%d %d %d", l.Format, l.Epoch, l.Time.UnixNano()))
}

// filesOf returns the stored files that a backup of the state has: the models, and then the archive.
func filesOf(state *rollout.State) []plan.Model {
	return append(state.Keep(), past.Files(state.Past.Out())...)
}

func (s *server) writeBackup(ctx context.Context, w io.Writer, state *rollout.State, kept starts) error {
	encoded, err := state.Encode()
	if err != nil {
		return err
	}
	now := time.Now().UTC()
	facts := backupLabel{Format: formatOf(state), Cluster: state.Cluster, Epoch: state.Epoch, Time: now, State: sha256.Sum256(encoded)}
	facts.Sum = facts.sum()
	label, err := json.Marshal(facts)
	if err != nil {
		return err
	}
	archive := tar.NewWriter(w)
	add := func(name string, size int64, content io.Reader) error {
		header := &tar.Header{Name: name, Size: size, Mode: 0o600, ModTime: now}
		if name == labelFile {
			header.PAXRecords = map[string]string{sealRecord: s.sealOf(facts)}
		}
		if err := archive.WriteHeader(header); err != nil {
			return err
		}
		_, err := io.Copy(archive, content)
		return err
	}
	if err := add(labelFile, int64(len(label)), bytes.NewReader(label)); err != nil {
		return err
	}
	if err := add(stateFile, int64(len(encoded)), bytes.NewReader(encoded)); err != nil {
		return err
	}
	sum := sha256.New()
	for _, model := range filesOf(state) {
		upload, err := s.shelf.scan(ctx, model)
		if err != nil {
			return err
		}
		content := upload.Open()
		if err := errors.Join(add(modelPrefix+model.Digest.String(), upload.Len(), io.TeeReader(content, sum)), content.Close()); err != nil {
			return err
		}
	}
	if encoded, err = json.Marshal(kept); err != nil {
		return err
	}
	if err := add(startsFile, int64(len(encoded)), io.TeeReader(bytes.NewReader(encoded), sum)); err != nil {
		return err
	}
	if err := add(sumFile, sha256.Size, bytes.NewReader(sum.Sum(nil))); err != nil {
		return err
	}
	return archive.Close()
}

// readBackupState reads a backup up to its models.
func readBackupState(archive *tar.Reader) (label backupLabel, _ *rollout.State, _ error) {
	header, err := archive.Next()
	if err != nil {
		return label, nil, badBackup(err)
	}
	label.records, label.seal = header.PAXRecords, header.PAXRecords[sealRecord]
	raw, err := readEntry(archive, header, labelFile, maxLabel)
	if err != nil {
		return label, nil, err
	}
	err = json.Unmarshal(raw, &label)
	written, _ := json.Marshal(label) // a damaged name of a field leaves it out, and the decoder ignores case
	switch {
	case label.Format > newestFormat:
		return label, nil, rollout.BadInput("the backup has format %d: %w", label.Format, rollout.ErrNewerFormat)
	case err != nil:
		return label, nil, badBackup(err)
	case !bytes.Equal(raw, written), label.Sum != plan.Digest{} && label.Sum != label.sum():
		return label, nil, badBackup(fmt.Errorf("%s does not match its checksum", labelFile))
	}
	if raw, err = readNext(archive, stateFile, maxState); err != nil {
		return label, nil, err
	}
	if sha256.Sum256(raw) != label.State {
		return label, nil, badBackup(fmt.Errorf("%s does not match its checksum", stateFile))
	}
	state, err := rollout.DecodeState(raw)
	if err != nil {
		return label, nil, badBackup(err)
	}
	if state.Cluster != label.Cluster || state.Fleet == nil {
		return label, nil, badBackup(fmt.Errorf("%s does not go with %s, which names the cluster %.80q", stateFile, labelFile, label.Cluster))
	}
	return label, state, nil
}

// readBackupRest hands a backup's models to receive, and returns its starts. They must be exactly the models that the state names.
func readBackupRest(ctx context.Context, archive *tar.Reader, label backupLabel, state *rollout.State, receive func(context.Context, io.Reader) (plan.Model, error)) (kept starts, _ error) {
	sum := sha256.New()
	for _, want := range filesOf(state) {
		if _, err := archive.Next(); err != nil {
			return nil, badBackup(err)
		}
		got, err := receive(ctx, io.TeeReader(archive, sum))
		switch {
		case errors.Is(err, modelstore.ErrBadModel):
			return nil, badBackup(err)
		case err != nil:
			return nil, err
		case got.Digest != want.Digest:
			return nil, badBackup(fmt.Errorf("model %s is missing", want.Digest))
		}
	}
	if label.Sum == (plan.Digest{}) {
		return starts{}, nil // a backup of release 1 or 2
	}
	raw, err := readNext(archive, startsFile, maxState)
	if err != nil {
		return nil, err
	}
	sum.Write(raw)
	want, err := readNext(archive, sumFile, sha256.Size)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(want, sum.Sum(nil)) || json.Unmarshal(raw, &kept) != nil {
		return nil, badBackup(fmt.Errorf("its models or %s do not match %s", startsFile, sumFile))
	}
	return kept, nil
}

// storeBackupRest stores and pins the models of a backup, and returns its starts.
func storeBackupRest(ctx context.Context, archive *tar.Reader, label backupLabel, state *rollout.State, shelf *shelf) (starts, error) {
	// No state names these models yet, so a clean-up would remove them.
	shelf.receiving.RLock()
	defer shelf.receiving.RUnlock()
	kept, err := readBackupRest(ctx, archive, label, state, shelf.store.Receive)
	if err != nil {
		return nil, err
	}
	for _, model := range filesOf(state) {
		shelf.pinOnDisk(model)
	}
	return kept, nil
}

func readNext(archive *tar.Reader, name string, limit int64) ([]byte, error) {
	header, err := archive.Next()
	if err != nil {
		return nil, badBackup(err)
	}
	return readEntry(archive, header, name, limit)
}

func readEntry(archive *tar.Reader, header *tar.Header, name string, limit int64) ([]byte, error) {
	if header.Name != name || header.Size > limit {
		return nil, badBackup(fmt.Errorf("it has %.80q of %d bytes in the place of %s", header.Name, header.Size, name))
	}
	raw, err := io.ReadAll(archive)
	if err != nil {
		return nil, badBackup(err)
	}
	return raw, nil
}

func badBackup(cause error) error {
	return rollout.BadInput("the file is not a whole, undamaged backup: %w", cause)
}
