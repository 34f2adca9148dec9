package web

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

// waiting returns the queue's parts that want a first label, or a second look.
func (p *pages) waiting(v *ui.Visit, line string) (first, second []part.Queued, partial bool, _ error) {
	queue, err := p.Ledger.Queue(v.Context(), part.QueueQuery{Line: line, Limit: part.MaxQueue})
	for _, q := range queue.Parts {
		if q.SecondLook {
			second = append(second, q)
		} else {
			first = append(first, q)
		}
	}
	return first, second, queue.Partial, err
}

// queuePage is one part to inspect. Like the queue itself, it shows no verdict and no label.
type queuePage struct {
	part.Queued
	// Here is the address of this place in the queue, and Skip that of the next.
	Here, Skip string
	Second     bool
	Partial    bool
	// Gone says that the part waits no longer, as when the visitor has labelled it and gone back. Key names its correction.
	Gone     bool
	Key      string
	Left     int
	Skipped  int
	Pictures []picture
	Classes  []string
	// Saved is the id that has just been labelled with Result, and Back the address of that part. Contradicted says that
	// its earlier label stands, and Unmatched that the label fits no part.
	Saved, Result, Back     string
	Contradicted, Unmatched bool
}

// Cell returns the part's id in a form that a browser sends back unchanged, which a line break is not.
func (page queuePage) Cell() string { return part.IDCell(page.Part) }

// show ties the form and the pictures' addresses to the frame's view, if its time is known. A part's views may turn out to
// be a carrier's laps, and the label must then stay with the one that the inspector saw.
func (page *queuePage) show(frame reference.Frame, view time.Time) {
	query := url.Values{}
	if len(frame) > 0 && !view.IsZero() {
		page.Judged = view
		query.Set("exact", "yes")
	}
	page.Pictures = picturesOf(frame, "/queue/picture?"+naming(query, page.Queued).Encode()+"&")
}

const (
	// The address has a mark for each of the last maxSkipped parts that were skipped, since the queue's order shifts.
	maxSkipped = 300
	markSize   = 8
)

func markOf(q part.Queued) string {
	return fmt.Sprintf("%0*x", markSize, crc32.ChecksumIEEE(fmt.Appendf(nil, "%s%s %d %s", q.Line, q.Model, q.Judged.UnixMilli(), q.Part)))
}

// place returns the parameters that say where in the queue the visitor is.
func place(v *ui.Visit, alsoSkipped string) url.Values {
	query := url.Values{"only": {v.FormValue("only")}, "second": {v.FormValue("second")}}
	if marks := v.FormValue("skipped") + alsoSkipped; marks != "" {
		query.Set("skipped", marks[max(0, len(marks)-maxSkipped*markSize):])
	}
	return query
}

func unskipped(v *ui.Visit, parts []part.Queued) []part.Queued {
	marks := place(v, "").Get("skipped")
	return slices.DeleteFunc(parts, func(q part.Queued) bool { return strings.Contains(marks, markOf(q)) })
}

// naming returns the query with the parameters that name a part.
func naming(query url.Values, q part.Queued) url.Values {
	query.Set("line", q.Line)
	if q.Model != "" {
		query.Set("model", q.Model)
	}
	query.Set("part", part.IDCell(q.Part))
	query.Set("judged", q.Judged.Format(time.RFC3339Nano))
	return query
}

// queue keeps second looks apart, or whoever has just labelled a part would be asked for its second look. Each part has an
// address of its own, so that going back leads to the part that was shown there.
func (p *pages) queue(v *ui.Visit) (ui.Page, error) {
	parts, second, partial, err := p.waiting(v, v.FormValue("only"))
	if err != nil {
		return ui.Page{}, err
	}
	page := queuePage{
		Second: v.FormValue("second") != "", Partial: partial, Classes: p.Memory().Plan.Site.Classes, Key: rand.Text(),
		Result: v.FormValue("as"), Contradicted: v.FormValue("contradicted") != "", Unmatched: v.FormValue("unmatched") != "",
	}
	if saved, err := url.ParseQuery(v.FormValue("saved")); err == nil && saved.Has("part") {
		page.Saved, page.Back = part.CellID(saved.Get("part")), "/queue?"+place(v, "").Encode()+"&"+saved.Encode()
	}
	if page.Second {
		parts = second
	}
	left := unskipped(v, slices.Clone(parts))
	page.Left, page.Skipped = len(left), len(parts)-len(left)
	shown, err := partOf(v)
	switch {
	case err != nil && len(left) > 0:
		return ui.Page{Redirect: "/queue?" + naming(v.URL.Query(), left[0]).Encode()}, nil
	case err == nil:
		page.Queued = part.Queued{Part: shown.ID, Line: v.FormValue("line"), Model: v.FormValue("model"), Judged: shown.Judged}
		page.Gone = !slices.ContainsFunc(parts, func(q part.Queued) bool { return markOf(q) == markOf(page.Queued) })
		if page.Gone {
			page.Saved = "" // the notice would be about another part than the one to correct
		}
		page.Here, page.Skip = "/queue?"+place(v, "").Encode(), "/queue?"+place(v, markOf(page.Queued)).Encode()
		// A part without a picture can still be inspected in the hand.
		frame, view, _ := p.frameOf(v, shown)
		page.show(frame, view)
	}
	return ui.Page{Template: "queue", Title: "Label queue", Section: "Labels", Data: page}, nil
}

func partOf(v *ui.Visit) (reference.Part, error) {
	judged, err := time.Parse(time.RFC3339Nano, v.FormValue("judged"))
	if err != nil {
		return reference.Part{}, rpc.Errorf(http.StatusBadRequest, "the form does not say when the part was judged")
	}
	model, err := fleet.ParseModelName(v.FormValue("model"))
	if err != nil {
		return reference.Part{}, rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	return reference.Part{ID: part.CellID(v.FormValue("part")), Judged: judged, Model: model}, nil
}

// label saves a label for the part that the form names, so a second click repeats it and labels no other.
func (p *pages) label(v *ui.Visit) (next string, _ error) {
	labelled, err := partOf(v)
	result := v.PostFormValue("result")
	if err != nil || !slices.Contains([]string{"good", "defective"}, result) {
		return "", rpc.Errorf(http.StatusBadRequest, "the form names no part, or no result")
	}
	label := part.Label{Part: labelled.ID, Judged: labelled.Judged, Line: v.FormValue("line"), Defective: result == "defective", SecondLook: v.FormValue("second") != ""}
	label.Model = v.FormValue("model")
	if label.Defective {
		label.Class = v.PostFormValue("class")
	}
	batch := part.Batch{Labels: []part.Label{label}}
	if key := v.PostFormValue("correction"); key != "" {
		batch.Labels[0].Correction, batch.Key = true, key+result+label.Class
	}
	saved, err := post[part.Saved](p, v, part.PathLabels, batch)
	if rpc.StatusOf(err) == http.StatusServiceUnavailable {
		return "", &ui.Problem{Status: http.StatusServiceUnavailable, Title: "The label is not safely saved yet", Cause: "Reload this page to send it again. " + err.Error()}
	}
	query := place(v, "")
	query.Set("saved", naming(url.Values{}, part.Queued{Part: label.Part, Line: label.Line, Model: label.Model, Judged: label.Judged}).Encode())
	query.Set("as", result)
	if saved.Contradicted > 0 {
		query.Set("contradicted", "yes")
	}
	if saved.Unmatched > 0 {
		query.Set("unmatched", "yes")
	}
	return "/queue?" + query.Encode(), err
}

func (p *pages) partPicture(w http.ResponseWriter, v *ui.Visit) error {
	shown, err := partOf(v)
	if err != nil {
		return err
	}
	frame, _, err := p.frameOf(v, shown)
	if err != nil {
		return err
	}
	return servePicture(w, v, frame)
}

func (p *pages) frameOf(v *ui.Visit, shown reference.Part) (_ reference.Frame, view time.Time, err error) {
	line := v.FormValue("line")
	if v.FormValue("exact") != "" {
		shown.Alone = true
	} else if shown.Alone, err = p.Ledger.Alone(v.Context(), line, &part.Record{ID: shown.ID, Time: shown.Judged, Model: shown.Model}); err != nil {
		return nil, view, err
	}
	return p.References.FrameOfPart(v.Context(), line, shown)
}
