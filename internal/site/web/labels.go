package web

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/plant/labelfile"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

// maxLabelFile is less than the command takes, since the agent holds the file in its memory.
const maxLabelFile = 16 << 20

// labelsPage is the upload's form with its outcome, and the way to the queue.
type labelsPage struct {
	Lines []string
	// First and Second count the parts in the queue that want a first label, and a second look.
	First, Second int
	// Fields are those of the form that was sent, if one was.
	Fields        url.Values
	File, Refusal string
	Sent          *labelfile.Sent
	Refused       ui.Folded[labelfile.RefusedRow]
}

// waiting returns the queue's parts that want a first label, or a second look.
func (p *pages) waiting(v *ui.Visit, line string) (first, second []part.Queued, _ error) {
	queue, err := p.Ledger.Queue(v.Context(), part.QueueQuery{Line: line, Limit: part.MaxQueue})
	for _, q := range queue {
		if q.SecondLook {
			second = append(second, q)
		} else {
			first = append(first, q)
		}
	}
	return first, second, err
}

func (p *pages) labels(v *ui.Visit) (ui.Page, error) { return p.showLabels(v, labelsPage{}) }

func (p *pages) showLabels(v *ui.Visit, page labelsPage) (ui.Page, error) {
	first, second, err := p.waiting(v, "")
	if page.Fields != nil {
		err = nil // the outcome of the upload matters more than the counts
	}
	page.Lines, page.First, page.Second = p.lineNames(), len(first), len(second)
	return ui.Page{Template: "labels", Title: "Labels", Section: "Labels", Data: page}, err
}

func (p *pages) uploadLabels(v *ui.Visit, upload *ui.Upload) (ui.Page, error) {
	if err := mayInspect(v); err != nil {
		return ui.Page{}, err
	}
	page := labelsPage{Fields: upload.Fields}
	file, err := page.read(upload)
	if err != nil {
		page.Refusal = "Nothing was saved. " + err.Error()
		return p.showLabels(v, page)
	}
	sent, err := file.Send(page.File, func(batch part.Batch) (part.Saved, error) { return post[part.Saved](p, v, part.PathLabels, batch) })
	if err != nil {
		page.Refusal = "Not all of the file was saved, and it is safe to send it again. " + err.Error()
	} else {
		page.Sent, page.Refused = &sent, ui.Fold(sent.Refused)
	}
	return p.showLabels(v, page)
}

func (page *labelsPage) read(upload *ui.Upload) (*labelfile.File, error) {
	file, err := upload.NextRawPart()
	if err != nil {
		return nil, err
	}
	page.File = file.FileName()
	kind := page.Fields.Get("kind")
	options := labelfile.Options{Line: page.Fields.Get("line"), Correction: kind == "correction", SecondLook: kind == "second-look", Columns: map[labelfile.Field]string{}}
	for _, field := range labelfile.Fields {
		if name := strings.TrimSpace(page.Fields.Get(field.Flag())); name != "" {
			options.Columns[field] = strings.Trim(name, `"`) // as on the command line, "" ignores a column
		}
	}
	limited := &io.LimitedReader{R: file, N: maxLabelFile + 1}
	read, err := labelfile.Read(page.File, limited, options)
	if limited.N == 0 {
		return nil, rpc.Errorf(http.StatusRequestEntityTooLarge, "%s is larger than %d MiB: split it, or use 'kestrel plant labels'", page.File, maxLabelFile>>20)
	}
	return read, err
}

// Columns returns the fields whose columns the form lets one choose.
func (labelsPage) Columns() []labelfile.Field { return labelfile.Fields }

// queuePage is the next part to inspect. Like the queue itself, it shows no verdict and no label.
type queuePage struct {
	part.Queued
	// Here is the address of this place in the queue, and Skip that of the next.
	Here, Skip string
	Second     bool
	Left       int
	Skipped    int
	Pictures   []picture
	Classes    []string
	// Saved is the id that has just been labelled, and Contradicted says that its earlier label stands.
	Saved        string
	Contradicted bool
}

// place returns the parameters that say where in the queue the visitor is.
func place(v *ui.Visit, skip int) url.Values {
	return url.Values{"only": {v.FormValue("only")}, "second": {v.FormValue("second")}, "skip": {strconv.Itoa(skip)}}
}

// queue keeps second looks apart, or whoever has just labelled a part would be asked for its second look.
func (p *pages) queue(v *ui.Visit) (ui.Page, error) {
	parts, second, err := p.waiting(v, v.FormValue("only"))
	if err != nil {
		return ui.Page{}, err
	}
	page := queuePage{Second: v.FormValue("second") != "", Saved: v.FormValue("saved"), Contradicted: v.FormValue("contradicted") != ""}
	if page.Second {
		parts = second
	}
	page.Skipped = skipped(v, len(parts))
	page.Left, page.Classes = len(parts)-page.Skipped, p.Memory().Plan.Site.Classes
	page.Here, page.Skip = "/queue?"+place(v, page.Skipped).Encode(), "/queue?"+place(v, page.Skipped+1).Encode()
	if page.Left > 0 {
		page.Queued = parts[page.Skipped]
		query := url.Values{"line": {page.Line}, "part": {page.Part}, "judged": {page.Judged.Format(time.RFC3339Nano)}}
		// A part without a picture can still be inspected in the hand.
		frame, _ := p.References.FrameOfPart(v.Context(), page.Line, reference.Part{ID: page.Part, Judged: page.Judged})
		page.Pictures = picturesOf(frame, "/queue/picture?"+query.Encode()+"&")
	}
	return ui.Page{Template: "queue", Title: "Label queue", Section: "Labels", Data: page}, nil
}

func partOf(v *ui.Visit) (reference.Part, error) {
	judged, err := time.Parse(time.RFC3339Nano, v.FormValue("judged"))
	if err != nil {
		return reference.Part{}, rpc.Errorf(http.StatusBadRequest, "the form does not say when the part was judged")
	}
	return reference.Part{ID: v.FormValue("part"), Judged: judged}, nil
}

// label saves a label for the part that the form names, so a second click repeats it and labels no other.
func (p *pages) label(v *ui.Visit) (next string, _ error) {
	labelled, err := partOf(v)
	result := v.PostFormValue("result")
	if err != nil || !slices.Contains([]string{"good", "defective"}, result) {
		return "", rpc.Errorf(http.StatusBadRequest, "the form names no part, or no result")
	}
	label := part.Label{Part: labelled.ID, Judged: labelled.Judged, Line: v.FormValue("line"), Defective: result == "defective", SecondLook: v.FormValue("second") != ""}
	if label.Defective {
		label.Class = v.PostFormValue("class")
	}
	saved, err := post[part.Saved](p, v, part.PathLabels, part.Batch{Labels: []part.Label{label}})
	if rpc.StatusOf(err) == http.StatusServiceUnavailable {
		return "", &ui.Problem{Status: http.StatusServiceUnavailable, Title: "The label is not safely saved yet", Cause: "Reload this page to send it again. " + err.Error()}
	}
	query := place(v, skipped(v, part.MaxQueue))
	query.Set("saved", label.Part)
	if saved.Contradicted > 0 {
		query.Set("contradicted", "yes")
	}
	return "/queue?" + query.Encode(), err
}

func (p *pages) partPicture(w http.ResponseWriter, v *ui.Visit) error {
	shown, err := partOf(v)
	if err != nil {
		return err
	}
	frame, err := p.References.FrameOfPart(v.Context(), v.FormValue("line"), shown)
	if err != nil {
		return err
	}
	return servePicture(w, v, frame)
}
