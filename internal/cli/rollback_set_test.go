package cli

import (
	"net/http"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/pki"
)

func TestTheWordsOfAnUnquotedReasonAreNotRolledBack(t *testing.T) {
	pretend(t, pki.ReplicaName(1), func(http.ResponseWriter, *http.Request) { t.Error("HQ was called") })
	for _, line := range []string{
		"rollback v3 --reason like v1",
		"rollback v3 --reason=like v1 --wait",
		"rollback v3 --reason worse than v1",
		"rollback --reason like v1 v3",
		"rollback v3 v2 --reason like v1",
		"rollback v3 --reason like v1 --reason too",
		"rollback --meta backbone=vit-3 --reason like v1",
		"plant rollback v3 --reason like v1",
	} {
		t.Run(line, func(t *testing.T) {
			kestrel(t, strings.Fields(line)...).want(t, exitBadInput, "follows --reason", "quote")
		})
	}
	kestrel(t, "rollback", "v2", "too", "--reason", "so", "many").want(t, exitBadInput, `"many" follows --reason`)
}

func TestVersionsMayFollowAReasonThatTheyCannotBePartOf(t *testing.T) {
	pretend(t, pki.ReplicaName(1), answering(api.Result{Changed: true, Summary: "rolled back"}))
	for _, args := range [][]string{
		{"--reason", "cracks", "v3"},
		{"--reason", "misses cracks", "v3", "v2"},
		{"v3", "v2", "--reason", "cracks"},
		{"v3", "--without-fallback", "v2"},
	} {
		kestrel(t, append([]string{"rollback"}, args...)...).want(t, exitDone, "rolled back")
	}
}
