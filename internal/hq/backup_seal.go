package hq

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"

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
	return hex.EncodeToString(mac.Sum(nil))
}

// checkUnsealed keeps an admin from getting round two_people with an edited backup, which could add a person or make any version good.
func checkUnsealed(current, backup *committed, by string) error {
	if !current.Fleet.Settings.TwoPeople || current.Drill() || current.Continues(backup.Head()) || by == api.ByIdentity {
		return nil
	}
	return rpc.Errorf(http.StatusConflict, "two_people is on, and this backup has been edited, or is from before release 5: "+
		"restore it with a token from 'kestrel hq admin-token'")
}
