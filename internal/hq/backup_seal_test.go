package hq

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// edited returns the backup with one more token, and with checksums that fit.
func edited(backup []byte) io.Reader {
	label, state, err := readBackupState(tar.NewReader(bytes.NewReader(backup)))
	more := rollout.Trust(trust.CreateToken{Name: "second", Role: plan.Admin, Hash: plan.Digest{1}})
	state, _, err = must(state, err).Enact(rollout.Request{By: "other@example.com", Command: more})
	files := map[string][]byte{stateFile: must(must(state, err).Encode())}
	label.State = sha256.Sum256(files[stateFile])
	files[labelFile] = must(json.Marshal(label))
	var out bytes.Buffer
	from, to := tar.NewReader(bytes.NewReader(backup)), tar.NewWriter(&out)
	for header, err := from.Next(); err == nil; header, err = from.Next() {
		content := files[header.Name]
		if content == nil {
			content = must(io.ReadAll(from))
		}
		header.Size = int64(len(content))
		must(0, to.WriteHeader(header))
		must(to.Write(content))
	}
	return must(&out, to.Close())
}

func TestUnderTwoPeopleAnAdminRestoresOnlyWhatHQHasWritten(t *testing.T) {
	c := newFleet(t)
	file := api.File{Name: "fleet.yaml", Text: "settings: {two_people: true}\nplants: [{id: p01, lines: [{id: l01, nodes: 2}]}]"}
	must(c.admin.ApplyFleet(t.Context(), api.FleetRequest{File: file, Retire: []fleet.Scope{fleet.Everything}}))
	backup := c.backup()
	status, text := c.raw(1, http.MethodPut, "/v1/backup?replace=true&reason=edited", "", edited(backup))
	if status != http.StatusConflict || !strings.Contains(text, "admin-token") {
		t.Fatalf("an edited backup gives %d: %s", status, text)
	}
	label, _, err := readBackupState(tar.NewReader(bytes.NewReader(backup)))
	if own := (&server{authority: must(pki.LoadAuthority(c.identity(2)))}); err != nil || label.seal != own.sealOf(label) {
		t.Errorf("another replica does not know the seal %q of a true backup: %v", label.seal, err)
	}
}

func TestEveryFlippedBitInABackupsSealIsFound(t *testing.T) {
	whole := newFleet(t).backup()
	must(VerifyBackup(t.Context(), bytes.NewReader(whole)))
	for at := bytes.Index(whole, []byte(sealRecord)); whole[at] != '\n'; at++ {
		for _, bit := range []byte{1, 32} {
			damaged := bytes.Clone(whole)
			damaged[at] ^= bit
			if _, err := VerifyBackup(t.Context(), bytes.NewReader(damaged)); err == nil {
				t.Fatalf("byte %d is damaged, and it passes", at)
			}
		}
	}
}
