package hq

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/rpc"
)

// sealRecord is the PAX record, in the header of a backup's label, by which HQ knows a state that it has written itself.
// Release 4 ignores it there, and would refuse a new field in the label.
const sealRecord = "KESTREL.seal"

func (s *server) sealOf(label backupLabel) string {
	key := s.authority.BackupKey()
	mac := hmac.New(sha256.New, key[:])
	_, _ = mac.Write(label.State[:]) // a hash never fails
	return withChecksum(hex.EncodeToString(mac.Sum(nil)))
}

// withChecksum lets whoever lacks the key tell that a seal is damaged.
func withChecksum(mac string) string {
	return fmt.Sprintf("%s-%08x", mac, crc32.ChecksumIEEE([]byte(mac)))
}

// checkSealRecords takes those of the label's header. A backup from before release 5 has none.
func checkSealRecords(records map[string]string) error {
	for name, seal := range records {
		if mac, _, _ := strings.Cut(seal, "-"); (name == sealRecord) != (seal == withChecksum(mac)) {
			return badBackup(errors.New("its seal is damaged"))
		}
	}
	return nil
}

// checkUnsealed keeps an admin from getting round two_people with an edited backup, which could add a person or make any version good.
func checkUnsealed(current, backup *committed, by string) error {
	if !current.Fleet.Settings.TwoPeople || current.Drill() || current.Continues(backup.Head()) || by == api.ByIdentity {
		return nil
	}
	return rpc.Errorf(http.StatusConflict, "two_people is on, and this backup has been edited, has a damaged seal, or is from before release 5: "+
		"restore it with a token from 'kestrel hq admin-token'")
}
