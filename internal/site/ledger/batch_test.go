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
func (p *plant) postText(a *machine, body string) (status int, answer string) {
	p.await("an answer", func() bool {
		resp := p.post(a, part.PathLabels, plan.Labels, []byte(body))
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
		`{"part":"A","line":"l01","defective":false,"class":"pit"}`, `{"part":"A","line":"l01","defective":true,"secondLook":true}`,
	}
	defect := func(id string) string { return fmt.Sprintf(`{"part":%q,"line":"l01","defective":true}`, id) }
	untimely := fmt.Sprintf(`{"part":%q,"line":"l01","defective":true,"judged":"2001-01-01T00:00:00Z"}`, id(3))
	labels := `{"labels":[` + strings.Join(append(faulty, defect(id(0)), defect(id(1)), defect("unknown"), untimely), ",") + `]`

	if status, answer := p.postText(a, labels+`}`); status != http.StatusBadRequest || stored() != 0 {
		t.Errorf("a batch that is not partial gets %d, %s", status, answer)
	}
	status, answer := p.postText(a, labels+`,"partial":true}`)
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
	if status, answer := p.postText(a, `{"partial":true,"labels":[`+faulty[0]+`]}`); status != http.StatusOK || !strings.Contains(answer, "retired") {
		t.Errorf("with no sound label: got %d, %s", status, answer)
	}
}

// A program that has sent them for years would lose every label from the upgrade on, and a partial batch would still get 200.
func TestASendersOwnFieldsCostItNoLabel(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 10)
	p.settle(a)
	for n, partial := range []bool{false, true} {
		body := fmt.Sprintf(`{"partial":%t,"lot":7,"labels":[{"part":%q,"line":"l01","Defective":true,"shift no":1,"note":null}]}`, partial, id(n))
		status, answer := p.postText(a, body)
		if status != http.StatusOK || !strings.Contains(answer, `"ignored_fields":["lot","note","shift no"]`) {
			t.Errorf("with partial %t: got %d, %s", partial, status, answer)
		}
		if labels := must(a.ledger.LabelsOf(p.Context(), id(n))).Labels; len(labels) != 1 {
			t.Errorf("with partial %t, it has saved %+v", partial, labels)
		}
	}
}
