package hq

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/pki"
)

// An admin token from an identity folder needs no entry in the log, so it works while HQ is closed, empty or without a
// majority, when an admin is needed most. It gives nothing that the folder's keys do not.

const (
	folderTokenPrefix = "kestrel-admin-"
	// folderTokenSkew allows for a machine whose clock is ahead of HQ's.
	folderTokenSkew = time.Hour
)

// AdminToken returns an admin token made with the keys in a replica's identity folder, and when it expires.
func AdminToken(identity string) (string, time.Time, error) {
	authority, err := pki.LoadAuthority(identity)
	if err != nil {
		return "", time.Time{}, err
	}
	expires := time.Now().Add(pki.SessionLife).Truncate(time.Second)
	return folderToken(authority, expires.Unix()), expires, nil
}

func folderToken(authority *pki.Authority, expires int64) string {
	key := authority.AdminKey()
	mac := hmac.New(sha256.New, key[:])
	_, _ = fmt.Fprint(mac, expires) // a hash never fails
	return fmt.Sprintf("%s%d-%x", folderTokenPrefix, expires, mac.Sum(nil))
}

// isFolderToken reports whether AdminToken has made the bearer, and it is still in date.
func (s *server) isFolderToken(bearer string) bool {
	rest, found := strings.CutPrefix(bearer, folderTokenPrefix)
	text, _, _ := strings.Cut(rest, "-")
	expires, err := strconv.ParseInt(text, 10, 64)
	return found && err == nil && hmac.Equal([]byte(bearer), []byte(folderToken(s.authority, expires))) &&
		pki.SessionInDate(time.Unix(expires, 0), time.Now(), folderTokenSkew)
}
