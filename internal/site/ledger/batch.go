package ledger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

const (
	// smallBatch is the bytes of about a thousand labels. Only maxLargeBatches above it are in memory at a time.
	smallBatch      = 64 << 10
	maxLargeBatches = 4
	// uploadTimeout bounds how long a sender that stalls keeps its place.
	uploadTimeout = time.Minute
)

// readBatch returns a request's body. The caller calls done once it has finished with the batch.
func (l *Ledger) readBatch(w http.ResponseWriter, r *http.Request) (_ []byte, done func(), _ error) {
	tooLarge := rpc.Errorf(http.StatusRequestEntityTooLarge, "a batch may have at most %d MiB", part.MaxBatchBytes>>20)
	done = func() {}
	if r.ContentLength > part.MaxBatchBytes {
		return nil, done, tooLarge
	}
	controller := http.NewResponseController(w)
	_ = controller.SetReadDeadline(time.Now().Add(uploadTimeout)) // a call from the agent's own pages has no connection
	defer func() { _ = controller.SetReadDeadline(time.Time{}) }()
	source := http.MaxBytesReader(w, r.Body, part.MaxBatchBytes)
	var body bytes.Buffer
	_, err := body.ReadFrom(io.LimitReader(source, smallBatch+1))
	if err == nil && body.Len() > smallBatch {
		select {
		case l.largeBatches <- struct{}{}:
			done = func() { <-l.largeBatches }
		case <-time.After(turnTimeout):
			return nil, done, fmt.Errorf("this site agent is busy with %d large batches: send this one again", maxLargeBatches)
		}
		body.Grow(int(max(r.ContentLength, 0)))
		_, err = body.ReadFrom(source)
	}
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		err = tooLarge
	}
	return body.Bytes(), done, err
}

// parsedBatch has a request's sound labels, with the plan's names of their lines and classes.
type parsedBatch struct {
	part.Batch
	// places has each one's place in the request, counted from 1, and faults the other labels.
	places  []int
	faults  []part.Refusal
	ignored ignoredFields
}

// parseBatch refuses the whole batch for one label's fault, unless it is partial.
func parseBatch(body []byte, p *plan.Plan) (parsedBatch, error) {
	var batch struct {
		Labels  labelList `json:"labels"`
		Partial bool      `json:"partial"`
		Key     string    `json:"key"`
		// Other fields are ignored, but these would then leave every label a first one.
		Correction          any `json:"correction"`
		SecondLook          any `json:"second_look"`
		SecondLookInOneWord any `json:"secondLook"`
		SecondLookAsAFlag   any `json:"second-look"`
	}
	body = bytes.TrimPrefix(body, []byte("\ufeff")) // .NET sends a byte-order mark
	err := json.Unmarshal(body, &batch)
	if _, refused := errors.AsType[*rpc.Error](err); refused {
		return parsedBatch{}, err
	}
	if err != nil || batch.Labels == nil {
		const form = `{"labels": [{"part": "A-1041", "line": "l01", "defective": true}]}`
		return parsedBatch{}, rpc.Errorf(http.StatusBadRequest, "the body must be JSON like %s: %v", form, cmp.Or(plainly(err), errors.New(`"labels" is missing`)))
	}
	if slices.ContainsFunc([]any{batch.Correction, batch.SecondLook, batch.SecondLookInOneWord, batch.SecondLookAsAFlag}, saysYes) {
		return parsedBatch{}, rpc.Errorf(http.StatusBadRequest, `"correction" and "second_look" belong in each label%s`, part.NothingSaved)
	}
	parsed := parsedBatch{Batch: part.Batch{Partial: batch.Partial, Key: batch.Key}}
	parsed.ignored.add(body, batchFields)
	for i, raw := range batch.Labels {
		parsed.ignored.add(raw, labelFields)
		label, err := parseLabel(raw, p)
		switch {
		case err == nil:
			parsed.Labels, parsed.places = append(parsed.Labels, label), append(parsed.places, i+1)
		case batch.Partial:
			parsed.faults = append(parsed.faults, part.Refusal{Label: i + 1, Why: err.Error()})
		default:
			return parsedBatch{}, rpc.Errorf(http.StatusBadRequest, "label %d: %v%s", i+1, err, part.NothingSaved)
		}
	}
	return parsed, nil
}

// answer turns what became of the sound labels into the answer to the whole request.
func (b parsedBatch) answer(saved part.Saved) part.Saved {
	for _, list := range [][]int{saved.ContradictedLabels, saved.UnmatchedLabels, saved.UnattributedLabels} {
		for i, n := range list {
			list[i] = b.places[n-1]
		}
	}
	for i, refusal := range saved.Refused {
		saved.Refused[i].Label = b.places[refusal.Label-1]
	}
	saved.Refused, saved.IgnoredFields = append(saved.Refused, b.faults...), slices.Sorted(slices.Values(b.ignored))
	slices.SortFunc(saved.Refused, func(a, b part.Refusal) int { return a.Label - b.Label })
	return saved
}

// saysYes reports whether a JSON value is one of the ways in which programs write true.
func saysYes(value any) bool {
	text, _ := value.(string)
	return value == true || value == 1.0 || text == "1" || strings.EqualFold(text, "true") || strings.EqualFold(text, "yes")
}

// labelList is counted first, so that a list of millions is refused before it takes any memory.
type labelList []json.RawMessage

// UnmarshalJSON implements json.Unmarshaler.
func (list *labelList) UnmarshalJSON(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	if start, _ := decoder.Token(); start != json.Delim('[') {
		return errors.New(`"labels" is not a list`)
	}
	var label anyValue
	for n := 1; decoder.More(); n++ {
		if n > part.MaxBatch {
			return rpc.Errorf(http.StatusRequestEntityTooLarge, "the batch has too many labels: the limit is %d", part.MaxBatch)
		}
		if err := decoder.Decode(&label); err != nil {
			return err
		}
	}
	return json.Unmarshal(data, (*[]json.RawMessage)(list))
}

func parseLabel(raw []byte, p *plan.Plan) (part.Label, error) {
	var in struct {
		part.Label
		Defective *bool `json:"defective"` // left out, it must not pass for a good part
		// Senders have had fields of their own under these names, with values of any kind.
		Model     json.RawMessage `json:"model"`
		Plant     json.RawMessage `json:"plant"`
		Inspector json.RawMessage `json:"inspector"`
		Challenge any             `json:"challenge"`
		Disputed  any             `json:"disputed"`
		By        any             `json:"by"`
		// Other fields are ignored, but these would then change what the label means.
		SecondLookInOneWord any `json:"secondLook"`
		SecondLookAsAFlag   any `json:"second-look"`
		JudgedAt            any `json:"judged_at"`
		JudgedAtInOneWord   any `json:"judgedAt"`
	}
	if err := json.Unmarshal(raw, &in); err != nil {
		return part.Label{}, plainly(err)
	}
	label := in.Label
	label.Inspector, label.Challenge = nameIn(in.Inspector), saysYes(in.Challenge)
	label.Defective = in.Defective == nil || *in.Defective
	if err := label.Check(); err != nil {
		return part.Label{}, err
	}
	if strings.ContainsRune(label.Part+label.Class, utf8.RuneError) { // which is what JSON makes of such a byte
		return part.Label{}, errors.New("the part id or the class is not UTF-8 text")
	}
	if in.SecondLookInOneWord != nil || saysYes(in.SecondLookAsAFlag) || in.JudgedAt != nil || in.JudgedAtInOneWord != nil {
		return part.Label{}, errors.New(`the fields are called "second_look" and "judged"`)
	}
	if in.Defective == nil {
		return part.Label{}, errors.New(`"defective" is missing`)
	}
	if plant := strings.TrimSpace(nameIn(in.Plant)); plant != "" && !strings.EqualFold(plant, string(p.Plant)) {
		return part.Label{}, fmt.Errorf("it is of the plant %.40q, and this is %s", plant, p.Plant)
	}
	label.Judged, label.Line = label.Judged.UTC(), findLine(p, in.Line)
	if label.Line == "" {
		return part.Label{}, fmt.Errorf("plant %s has no line %.80q", p.Plant, in.Line)
	}
	// Where the fleet file names no classes, a class says nothing to the gate, and must not cost the plant its labels.
	if label.Class != "" && len(p.Site.Classes) > 0 {
		var known bool
		if label.Class, known = p.Site.Class(in.Class); !known {
			return part.Label{}, fmt.Errorf("plant %s has no class %q, only %s", p.Plant, in.Class, prose.List(p.Site.Classes, 20))
		}
	}
	label.Model = modelMeant(p.Line(fleet.LineID(string(p.Plant)+"/"+label.Line)), nameIn(in.Model))
	return label, nil
}

// modelMeant returns the line's spelling of a model's name, if it has one.
func modelMeant(line *plan.Line, name string) string {
	if name = strings.TrimSpace(name); line == nil || name == "" {
		return ""
	}
	return line.Meant(fleet.ModelName(name)).String()
}

func lists(line *plan.Line, name string) bool {
	return slices.ContainsFunc(line.Names(), func(m fleet.ModelName) bool { return m.String() == name })
}

// nameIn returns a JSON string or number as text, cut to part.MaxInspector, and any other value as none.
func nameIn(raw json.RawMessage) string {
	var name string
	if json.Unmarshal(raw, &name) != nil && json.Unmarshal(raw, new(json.Number)) == nil {
		name = string(raw)
	}
	return strings.ToValidUTF8(name[:min(len(name), part.MaxInspector)], "")
}

func shortName(line fleet.LineID) string {
	_, short, _ := strings.Cut(string(line), "/")
	return short
}

// findLine returns the short name of the line that a name means, or "". Case matters only if it must.
func findLine(p *plan.Plan, name string) string {
	var alike []string
	for _, line := range p.Lines {
		short := shortName(line.ID)
		if name == short || name == string(line.ID) {
			return short
		}
		if strings.EqualFold(name, short) || strings.EqualFold(name, string(line.ID)) {
			alike = append(alike, short)
		}
	}
	if len(alike) == 1 {
		return alike[0]
	}
	return ""
}

// plainly keeps the names of Go's types out of a message.
func plainly(err error) error {
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		field := wrong.Field[strings.LastIndexByte(wrong.Field, '.')+1:]
		return fmt.Errorf("%s cannot be a JSON %s", cmp.Or(field, "it"), wrong.Value)
	}
	return err
}
