package plan

import (
	"testing"
	"time"

	"kestrel/internal/platform/knownissue"
)

// A plant drops a list that a new one covers. Only the earlier revocation shows that the token's later work is void.
func TestASecondRevocationOfATokenLeavesTheProofOfTheLostOne(t *testing.T) {
	revokedAt := func(second int64) Revocations {
		return Revocations{AtHQ: Ended{Tokens: []EndedToken{{Hash: Digest{1}, Time: time.Unix(second, 0)}}}}
	}
	second := revokedAt(2)
	knownissue.Expect(t, !second.Covers(revokedAt(1)), "the second covers the first")
}
