package cli

import (
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/gate"
)

func drawnQuality(rows ...api.Quality) (text string) {
	var p page
	drawQuality(&p, rows, false)
	for _, line := range p.lines {
		text += screen{}.render(line) + "\n"
	}
	return text
}

func TestQualityLeadsWithAuditedRecallOrSaysThatThereIsNone(t *testing.T) {
	row := api.Quality{Version: "v2", Recall: &gate.Interval{Value: 1}}
	if text := drawnQuality(row); !strings.HasPrefix(text, "There is no audited recall") {
		t.Errorf("without audits, it prints\n%s", text)
	}
	row.AuditedRecall = &gate.Interval{Value: 0.02}
	if before, _, _ := strings.Cut(drawnQuality(row), "100.00%"); !strings.Contains(before, " 2.00%") || strings.Contains(before, "no audit") {
		t.Errorf("with audits, it prints\n%s", drawnQuality(row))
	}
}
