package web

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/gate"
)

func TestChartLeavesAGapWithoutLabelsAndIsNotFlattenedByAFew(t *testing.T) {
	var rows []api.Quality
	for i, recall := range []*gate.Interval{gate.Share(980, 1000), nil, gate.Share(2, 2), gate.Share(970, 1000)} {
		from := time.Unix(int64(3600*i), 0)
		rows = append(rows, api.Quality{Stage: api.StagePromoted, From: from, To: from.Add(time.Hour), Recall: recall})
	}
	charts := chartsOf(rows)[0].Charts
	if c := charts[1]; len(c.Columns) != 3 || c.Columns[0].Right != "25.00%" || c.Columns[1].Left != "50.00%" || c.Rates[0].Label != "94%" {
		t.Errorf("the chart is %+v", c)
	}
	if len(charts[2].Columns) > 0 {
		t.Error("false rejects are drawn although nothing is known of them")
	}
}

func TestTheFirstChartIsOfAuditedRecallOrSaysThatThereIsNone(t *testing.T) {
	row := api.Quality{Stage: api.StagePromoted, From: time.Unix(0, 0), To: time.Unix(60, 0), Recall: &gate.Interval{Value: 1, Low: 0.9, High: 1}}
	if c := chartsOf([]api.Quality{row})[0].Charts[0]; len(c.Columns) > 0 || !strings.Contains(c.Empty, "no audited recall") {
		t.Errorf("without audits, the first chart is %+v", c)
	}
	row.AuditedRecall = &gate.Interval{Value: 0.02, Low: 0.01, High: 0.04}
	if c := chartsOf([]api.Quality{row})[0].Charts[0]; len(c.Columns) != 1 || !strings.HasSuffix(c.Columns[0].Text, " 2.00%") {
		t.Errorf("with audits, the first chart is %+v", c)
	}
}
