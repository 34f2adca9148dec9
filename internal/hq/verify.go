package hq

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// BackupContents is what a sound backup holds.
type BackupContents struct {
	Cluster string     `json:"cluster"`
	Time    time.Time  `json:"time"`
	Epoch   plan.Epoch `json:"epoch"`
	Plants  int        `json:"plants"`
	// Changes is the length of the history.
	Changes int `json:"changes"`
	// Models lists the versions whose files it has.
	Models []plan.Version `json:"models"`
}

// VerifyBackup reads a whole backup, and checks it as a restore would. It needs no HQ, and writes nothing.
func VerifyBackup(ctx context.Context, r io.Reader) (BackupContents, error) {
	archive := tar.NewReader(r)
	label, state, err := readBackupState(archive)
	if err != nil {
		return BackupContents{}, err
	}
	contents := BackupContents{Cluster: label.Cluster, Time: label.Time, Epoch: state.Epoch, Plants: len(state.Fleet.Plants), Changes: int(state.Seq)}
	for _, m := range state.Catalogue() {
		contents.Models = append(contents.Models, m.Version)
	}
	_, err = readBackupRest(ctx, archive, label, state, modelstore.CheckUpload)
	return contents, cmp.Or(err, checkSealRecords(label.records))
}

// VerifyIdentity checks that a replica of the cluster could start with the identity folder.
func VerifyIdentity(dir, cluster string) error {
	identity, err := pki.Load(dir)
	if err != nil {
		return err
	}
	if identity.Name.Role != pki.HQ || identity.Cluster() != cluster {
		return fmt.Errorf("%s holds the identity of %s in cluster %s, and a restore needs a replica's of %s", dir, identity.Name, identity.Cluster(), cluster)
	}
	_, endedErr := loadEndings(filepath.Join(dir, endedFile))
	return errors.Join(CheckFolder(dir, 0), endedErr)
}

// QueryToReplace returns the query for a backup that is to take the place of the one in r.
// It is empty if r holds nothing that a restore could use, and an error if that cannot be told.
func QueryToReplace(r io.Reader) (api.BackupQuery, error) {
	_, state, err := readBackupState(tar.NewReader(r))
	_, unread := errors.AsType[*fs.PathError](err)
	switch {
	case unread, errors.Is(err, rollout.ErrNewerFormat):
		return api.BackupQuery{}, err
	case err != nil:
		return api.BackupQuery{}, nil //nolint:nilerr // it is no backup
	}
	return api.BackupQuery{Replaces: headOf(state)}, nil
}

const headFormat = "%d-%x"

func headOf(state *rollout.State) string {
	head := state.Head()
	return fmt.Sprintf(headFormat, head.Seq, uint32(head.Mark))
}

// continues reports whether the state has every change of the one whose headOf is given.
func continues(state *rollout.State, text string) bool {
	var head plan.Head
	_, err := fmt.Sscanf(text, headFormat, &head.Seq, &head.Mark)
	return err == nil && state.Continues(head)
}
