package cli

import (
	"testing"

	"kestrel/internal/api"
)

func TestHistorySaysWhatARecoveryDid(t *testing.T) {
	var p page
	drawHistory(&p, []*api.Entry{
		{Action: api.ActionRestore, Summary: "HQ was restored", Details: []string{"token dana stays revoked"}},
		{Action: api.ActionMerge, Summary: "caught up", Details: []string{"p01 stays on v3, where HQ had v2"}},
	})
	wantPhrases(t, pageText(p), "token dana stays revoked", "p01 stays on v3, where HQ had v2")
}
