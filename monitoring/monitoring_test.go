// Package monitoring holds Prometheus's alert rules. The tests that need Prometheus itself are in e2e.
package monitoring

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// found returns what the pattern's group matches in a file.
func found(t *testing.T, path, pattern string) []string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	var all []string
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
		all = append(all, string(match[1]))
	}
	if len(all) == 0 {
		t.Fatalf("%s has no %s", path, pattern)
	}
	return all
}

func TestEachAlertHasARunbookAndATest(t *testing.T) {
	alerts := found(t, "alerts.yml", `- alert: (\w+)`)
	links := found(t, "alerts.yml", `runbook: runbooks.md#(\w+)`)
	runbooks := found(t, "../docs/runbooks.md", `(?m)^### (\w+)\n\n\S`)
	tested := found(t, "alerts_test.yml", `alertname="(\w+)"`)
	for i, alert := range alerts {
		if i >= len(links) || links[i] != strings.ToLower(alert) {
			t.Errorf("%s does not link to its runbook", alert)
		}
		if !slices.Contains(runbooks, alert) {
			t.Errorf("%s has no runbook", alert)
		}
		if !slices.Contains(tested, alert) {
			t.Errorf("%s fires in no test", alert)
		}
	}
	for _, runbook := range runbooks {
		if !slices.Contains(alerts, runbook) {
			t.Errorf("the runbook %s has no alert", runbook)
		}
	}
}
