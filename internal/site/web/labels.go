package web

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"kestrel/internal/plant/labelfile"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

// maxLabelFile is less than the command takes, since the agent holds the file in its memory.
const maxLabelFile = 16 << 20

// labelsPage is the upload's form with its outcome, and the way to the queue.
type labelsPage struct {
	labelfile.Known
	// First and Second count the parts in the queue that want a first label, and a second look.
	First, Second int
	Partial       bool
	// Fields are those of a form that was refused. The next file must not take over a saved one's line, kind or columns by oversight.
	Fields        url.Values
	File, Refusal string
	// Answers are what the refused file could mean, and Remembered says what became of a mapping that was to be saved.
	Answers      []answer
	Remembered   string
	Sent         *labelfile.Sent
	Refused      ui.Folded[labelfile.RefusedRow]
	Contradicted ui.Folded[labelfile.ContradictedRow]
	// Key is new for each form, so that a reload repeats its upload and undoes no later correction.
	Key string
}

// answer is a labelfile.Answer, with all flags as the form sends them back.
type answer struct{ If, Flags string }

func (p *pages) labels(v *ui.Visit) (ui.Page, error) { return p.showLabels(v, labelsPage{}) }

func (p *pages) showLabels(v *ui.Visit, page labelsPage) (ui.Page, error) {
	first, second, partial, err := p.waiting(v, "")
	if v.Method == http.MethodPost {
		err = nil // the outcome of the upload matters more than the counts
	}
	page.Known, page.First, page.Second = p.Mappings.Known(v.Context()), len(first), len(second)
	page.Partial, page.Key = partial, rand.Text()
	return ui.Page{Template: "labels", Title: "Labels", Section: "Labels", Data: page}, err
}

func (p *pages) uploadLabels(v *ui.Visit, upload *ui.Upload) (ui.Page, error) {
	if err := mayInspect(v); err != nil {
		return ui.Page{}, err
	}
	page := labelsPage{Fields: upload.Fields}
	file, err := page.read(upload, p.Mappings.Known(v.Context()))
	if err == nil && page.Fields.Get("save-mapping") != "" {
		page.Remembered, err = p.saveMapping(v, file)
	}
	if err != nil {
		page.Refusal = "Nothing was saved. " + err.Error()
		return p.showLabels(v, page)
	}
	sent, err := file.Send(page.File, func(batch part.Batch) (part.Saved, error) { return post[part.Saved](p, v, part.PathLabels, batch) })
	switch {
	case err == nil:
		page.Fields, page.Sent, page.Refused, page.Contradicted = nil, &sent, ui.Fold(sent.Refused), ui.Fold(sent.ContradictedRows)
	case sent.Saved == 0 && rpc.StatusOf(err) == http.StatusBadRequest:
		page.Refusal = "Nothing was saved. " + strings.TrimSuffix(err.Error(), part.NothingSaved)
	default:
		page.Refusal = "Not all of the file was saved, and it is safe to send it again. " + err.Error()
	}
	return p.showLabels(v, page)
}

func (p *pages) saveMapping(v *ui.Visit, file *labelfile.File) (remark string, _ error) {
	change, needed := file.Change()
	if !needed {
		return "The file needs no mapping, so none was saved.", nil
	}
	changed, err := post[labelfile.Changed](p, v, labelfile.PathMappings, change)
	remark = "The plant now reads every file with this header in the same way."
	if changed.Err() != nil {
		remark += " Note that " + changed.Err().Error() + "."
	}
	if err != nil {
		return "", err
	}
	return remark, nil
}

func (p *pages) forgetMapping(v *ui.Visit) (next string, _ error) {
	saved := p.Mappings.Known(v.Context()).Mappings
	i := slices.IndexFunc(saved, func(s labelfile.Saved) bool { return s.ID == v.PathValue("id") })
	if i < 0 {
		return "", rpc.Errorf(http.StatusConflict, "the mapping has been changed or forgotten since the page was opened")
	}
	changed, err := post[labelfile.Changed](p, v, labelfile.PathMappings, labelfile.Change{Header: saved[i].Header})
	if err == nil && changed.Err() != nil {
		return "", &ui.Problem{Status: http.StatusAccepted, Title: "Forgotten, at one agent so far", Cause: changed.Err().Error()}
	}
	return "/labels", err
}

func (page *labelsPage) read(upload *ui.Upload, known labelfile.Known) (*labelfile.File, error) {
	file, err := upload.NextRawPart()
	if err != nil {
		return nil, err
	}
	page.File = file.FileName()
	kind := page.Fields.Get("kind")
	options := labelfile.Options{
		Line: page.Fields.Get("line"), Correction: kind == "correction", SecondLook: kind == "second-look",
		Key: page.Fields.Get("key"), Known: known,
	}
	if options.Mapping, err = page.mapping(); err != nil {
		return nil, err
	}
	limited := &io.LimitedReader{R: file, N: maxLabelFile + 1}
	read, err := labelfile.Read(page.File, limited, options)
	if limited.N == 0 {
		return nil, rpc.Errorf(http.StatusRequestEntityTooLarge, "%s is larger than %d MiB: split it, or use 'kestrel plant labels'", page.File, maxLabelFile>>20)
	}
	if question, ok := errors.AsType[*labelfile.Question](err); ok {
		return nil, page.offer(question, options.Mapping, err)
	}
	return read, err
}

// mapping returns the chosen answer's, with what was typed over it.
func (page *labelsPage) mapping() (labelfile.Mapping, error) {
	var flags []labelfile.Flag
	if chosen := page.Fields.Get("answer"); chosen != "" && json.Unmarshal([]byte(chosen), &flags) != nil {
		return labelfile.Mapping{}, errors.New("the chosen answer is too long: use 'kestrel plant labels'")
	}
	typed := func(name, value string) {
		if value = strings.TrimSpace(value); value != "" {
			flags = append(flags, labelfile.Flag{Name: name, Value: strings.Trim(value, `"`)}) // as on the command line, "" is nothing
		}
	}
	for _, field := range labelfile.Fields {
		typed(field.Flag(), page.Fields.Get(field.Flag()))
	}
	for _, name := range []string{labelfile.FlagIgnore, labelfile.FlagGood, labelfile.FlagDefective} {
		for word := range strings.SplitSeq(page.Fields.Get(name), ",") {
			typed(name, word)
		}
	}
	return labelfile.Mapping{}.With(flags...)
}

// offer puts a question's answers on the form, which has a field of its own for the line. It returns what to say above them.
func (page *labelsPage) offer(question *labelfile.Question, given labelfile.Mapping, cause error) error {
	for _, a := range question.Answers {
		if a.Flags[0].Name == labelfile.FlagLine {
			return fmt.Errorf("%w: choose the line below, or name its column", cause)
		}
		flags := slices.DeleteFunc(append(given.Flags(), a.Flags...), func(f labelfile.Flag) bool { return f.Name == labelfile.FlagLine })
		encoded, _ := json.Marshal(flags) // strings always encode
		page.Answers = append(page.Answers, answer{a.If, string(encoded)})
	}
	return cause
}

// Columns returns the fields whose columns the form lets one choose.
func (labelsPage) Columns() []labelfile.Field { return labelfile.Fields }
