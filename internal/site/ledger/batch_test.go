package ledger

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// postText sends a body until the agent is ready for it.
func (p *plant) postText(a *machine, path, body string) (status int, answer string) {
	p.await("an answer", func() bool {
		resp := p.post(a, path, plan.Labels, []byte(body))
		defer resp.Body.Close()
		status, answer = resp.StatusCode, string(must(io.ReadAll(resp.Body)))
		return status != http.StatusServiceUnavailable
	})
	return status, answer
}

func TestNoSingleLabelsFaultRefusesAPartialBatch(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 10)
	p.settle(a)
	p.label(a, truth(1, 2))
	stored := func() int { return len(must(a.ledger.LabelsOf(p.Context(), id(0))).Labels) }
	faulty := []string{
		`{"part":"A","line":"retired","defective":true}`, `{"part":"A","line":"l01"}`, `{"part":7,"line":"l01","defective":true}`, `null`, `[]`,
		`{"part":"A","line":"l01","defective":true,"judged":"noon"}`, `{"part":"A","line":"l01","defective":true,"plant":"p02"}`,
		`{"part":"A","line":"l01","defective":false,"class":"pit"}`, `{"part":"A","line":"l01","defective":true,"note":""}`,
	}
	defect := func(id string) string { return fmt.Sprintf(`{"part":%q,"line":"l01","defective":true}`, id) }
	untimely := fmt.Sprintf(`{"part":%q,"line":"l01","defective":true,"judged":"2001-01-01T00:00:00Z"}`, id(3))
	labels := `{"labels":[` + strings.Join(append(faulty, defect(id(0)), defect(id(1)), defect("unknown"), untimely), ",") + `]`

	if status, answer := p.postText(a, part.PathLabels, labels+`}`); status != http.StatusBadRequest || stored() != 0 {
		t.Errorf("a batch that is not partial gets %d, %s", status, answer)
	}
	status, answer := p.postText(a, part.PathLabels, labels+`,"partial":true}`)
	var saved part.Saved
	p.check(json.Unmarshal([]byte(answer), &saved))
	var refused []int
	for _, refusal := range saved.Refused {
		refused = append(refused, refusal.Label)
	}
	if status != http.StatusOK || saved.Saved != 3 || stored() != 1 || !slices.Equal(refused, []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 13}) ||
		!slices.Equal(saved.ContradictedLabels, []int{11}) || !slices.Equal(saved.UnmatchedLabels, []int{12}) {
		t.Fatalf("got %d, %s", status, answer)
	}
	if status, answer := p.postText(a, part.PathLabels, `{"partial":true,"labels":[`+faulty[0]+`]}`); status != http.StatusOK || !strings.Contains(answer, "retired") {
		t.Errorf("with no sound label: got %d, %s", status, answer)
	}
}

func TestAFieldThatKestrelDoesNotKnowIsLeftOutOnlyOnceItsSenderSaysSo(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 10)
	p.settle(a)
	body := fmt.Sprintf(`{"lot":7,"labels":[{"part":%q,"line":"l01","defective":false,"Kontrola":"wadliwy","shift no":1}]}`, id(0))
	for _, query := range [][2]string{{"", "?ignore=lot;"}, {"?ignore=lot", "?ignore=lot,Kontrola,shift+no;"}} {
		if status, answer := p.postText(a, part.PathLabels+query[0], body); status != http.StatusBadRequest || !strings.Contains(answer, query[1]) {
			t.Errorf("with %q: got %d, %s", query[0], status, answer)
		}
	}
	if labels := must(a.ledger.LabelsOf(p.Context(), id(0))).Labels; len(labels) > 0 {
		t.Errorf("it has saved %+v", labels)
	}
	if status, answer := p.postText(a, part.PathLabels+"?ignore=lot,Kontrola,shift+no", body); status != http.StatusOK {
		t.Errorf("got %d, %s", status, answer)
	}
}
