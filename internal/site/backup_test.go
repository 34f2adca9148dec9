package site

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/plant/host"
	"kestrel/internal/site/backup"
)

func TestNoAgentRunsOnAnotherClustersBackup(t *testing.T) {
	var file bytes.Buffer
	w, err := backup.NewWriter(&file, backup.Header{Plant: "p01", Time: time.Now(), Cluster: "kestrel-former"})
	if err := errors.Join(err, w.AddBytes("ledger/history", []byte("{}")), w.Close()); err != nil {
		t.Fatal(err)
	}
	data, identity := t.TempDir(), filepath.Join(t.TempDir(), "identity")
	restore := func(data string) error {
		r, err := backup.NewReader(bytes.NewReader(file.Bytes()))
		return errors.Join(err, Restore(config.Machine{Data: data, Identity: identity}, r))
	}
	ca, err := pki.NewAuthority()
	if err := errors.Join(err, restore(data), ca.Issue(identity, pki.AgentName("p01", 1))); err != nil {
		t.Fatal(err)
	}
	if err := restore(t.TempDir()); !errors.Is(err, ErrOtherCluster) {
		t.Fatalf("the restore of an agent that has enrolled gives %v", err)
	}
	m := &host.Machine{}
	m.Config.Data = data
	if m.Identity, err = pki.Load(identity); err != nil {
		t.Fatal(err)
	}
	if _, err := newSite(m); !errors.Is(err, ErrOtherCluster) {
		t.Errorf("the start of one that has enrolled since gives %v", err)
	}
}
