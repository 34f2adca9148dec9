package web

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
	"kestrel/internal/plant/reference/folder"
	"kestrel/internal/rpc"
	"kestrel/internal/site/references"
	"kestrel/internal/ui"
	"kestrel/internal/ui/words"
)

// shownReferences is how many a gallery shows at a time.
const shownReferences = 24

// referencesPage counts each line's references, and has the form that adds some, with its outcome.
type referencesPage struct {
	reference.Listing
	// Scoring says by line how the running rollout stands.
	Scoring  map[string]string
	Versions []plan.Version
	Classes  []string
	// Tracks has each model name of each line, also those without an image.
	Tracks []string
	// Fields are those of the form that was sent, if one was.
	Fields  url.Values
	Refusal string
	Added   *reference.Added
	Remarks []string
	Refused ui.Folded[reference.Refusal]
}

func (p *pages) references(v *ui.Visit) (ui.Page, error) {
	return p.showReferences(v, referencesPage{})
}

func (p *pages) showReferences(v *ui.Visit, page referencesPage) (_ ui.Page, err error) {
	const shownVersions = 12
	page.Listing, err = p.References.List(v.Context(), references.Query{})
	status, current := p.Status(), p.Memory().Plan
	page.Classes, page.Scoring = current.Site.Classes, map[string]string{}
	for _, s := range status.Scoring {
		track := reference.TrackName(path.Base(string(s.Line)), s.Model)
		page.Scoring[references.ShownName(current, track)] = words.Scoring(s)
	}
	for _, line := range current.Lines {
		for _, model := range line.Names() {
			page.Tracks = append(page.Tracks, references.ShownName(current, reference.TrackName(path.Base(string(line.ID)), model)))
		}
	}
	page.Versions = slices.Concat(status.Withdrawn[max(0, len(status.Withdrawn)-shownVersions):], slices.Collect(maps.Keys(current.Models)))
	slices.Sort(page.Versions)
	page.Versions = slices.Compact(page.Versions)
	return ui.Page{Template: "references", Title: "References", Section: "References", Data: page}, err
}

func (p *pages) addReferences(v *ui.Visit, upload *ui.Upload) (ui.Page, error) {
	if err := mayInspect(v); err != nil {
		return ui.Page{}, err
	}
	page, truth := referencesPage{Fields: upload.Fields}, upload.Fields.Get("truth")
	if truth != "defective" && truth != "good" {
		return ui.Page{}, rpc.Errorf(http.StatusBadRequest, "say whether the images show good or defective parts")
	}
	in := references.Import{By: v.Name, Line: upload.Fields.Get("line"), Defective: truth == "defective", Class: upload.Fields.Get("class")}
	listing, err := p.References.List(v.Context(), references.Query{})
	if err != nil {
		return ui.Page{}, err
	}
	said := folder.Truth{Defective: in.Defective, Class: in.Class, Classes: listing.Classes}
	for name := range strings.SplitSeq(upload.Fields.Get("subfolders"), "/") {
		said.Subfolders = append(said.Subfolders, strings.TrimSpace(name))
	}
	var sifted folder.Folder
	added, err := p.References.Add(v.Context(), in, sifted.Sift(reference.ReadUploads(upload), said))
	switch {
	case ui.IsRefusal(err):
		page.Refusal = "Nothing was added: " + err.Error()
	case err != nil:
		page.Refusal = "The images may or may not have been added, and it is safe to send them again: " + err.Error()
	default:
		page.Added, page.Remarks = &added, sifted.Notes()
	}
	page.Refused = ui.Fold(slices.Concat(sifted.Refused, added.Refused))
	return p.showReferences(v, page)
}

// galleryPage shows one line's references, or those that a version misses.
type galleryPage struct {
	Line    string
	Version plan.Version
	// Lines counts the misses by line, if the page has those of several.
	Lines []reference.Summary
	Shown []reference.Listed
	Pager pager
	// Notes say, among other things, that the agent may lack some.
	Notes []string
}

func (p *pages) gallery(v *ui.Visit) (ui.Page, error) {
	page := galleryPage{Line: cmp.Or(v.PathValue("line"), v.FormValue("line")), Version: plan.Version(v.PathValue("version"))}
	title := "References of " + page.Line
	if page.Version != "" {
		title = "What " + string(page.Version) + " misses"
	}
	listing, err := p.References.List(v.Context(), references.Query{Line: page.Line, MissedBy: page.Version})
	only, text := v.FormValue("only"), strings.ToLower(strings.TrimSpace(v.FormValue("text")))
	found := slices.DeleteFunc(listing.References, func(r reference.Listed) bool {
		return only != "" && only != r.Truth() && only != string(r.Origin) || !strings.Contains(strings.ToLower(r.ID+"\n"+r.Class), text)
	})
	if len(found) > 0 && found[0].Line != found[len(found)-1].Line {
		page.Lines = listing.Lines
	}
	page.Pager, page.Notes = pagerOf(v, shownReferences, len(found), len(found)), listing.Notes()
	page.Shown = found[page.Pager.From:page.Pager.To]
	return ui.Page{Template: "gallery", Title: title, Section: "References", Data: page}, err
}

// referencePage is one reference in full size. It also confirms its removal.
type referencePage struct {
	reference.Listed
	Pictures []picture
}

func (p *pages) findReference(v *ui.Visit) (reference.Listed, error) {
	listing, err := p.References.List(v.Context(), references.Query{Line: v.PathValue("line")})
	if err != nil {
		return reference.Listed{}, err
	}
	i := slices.IndexFunc(listing.References, func(r reference.Listed) bool { return string(r.Key) == v.PathValue("key") })
	if i < 0 {
		return reference.Listed{}, rpc.Errorf(http.StatusNotFound, "the line has no such reference: it may have been removed")
	}
	return listing.References[i], nil
}

func (p *pages) reference(v *ui.Visit) (ui.Page, error) {
	listed, err := p.findReference(v)
	if err != nil {
		return ui.Page{}, err
	}
	page := referencePage{Listed: listed}
	frame, _ := p.References.Frame(v.Context(), page.Line, page.Key) // one without its image can still be removed
	page.Pictures = picturesOf(frame, v.URL.Path+"/picture?")
	return ui.Page{Template: "reference", Title: "A reference of " + page.Line, Section: "References", Data: page}, nil
}

func (p *pages) removeReference(v *ui.Visit) (next string, _ error) {
	line, shown := v.PathValue("line"), v.PostFormValue("truth")
	// A key names only the picture. One that has gone is removed again, since that may not have reached the other agent.
	if now, err := p.findReference(v); err == nil && shown != "" && shown != now.Truth() {
		return "", rpc.Errorf(http.StatusConflict, "the reference has become %s since its page was opened: look at it again", now.Truth())
	}
	removed, err := post[reference.Removed](p, v, reference.PathRemove, reference.Removal{Line: line, Keys: []reference.Key{reference.Key(v.PathValue("key"))}})
	if err == nil && removed.Err() != nil {
		return "", &ui.Problem{Status: http.StatusAccepted, Title: "Removed, with a warning", Cause: removed.Err().Error()}
	}
	return "/references/" + url.PathEscape(line) + "?" + url.Values{"removed": {v.PostFormValue("id")}}.Encode(), err
}

func (p *pages) referencePicture(w http.ResponseWriter, v *ui.Visit) error {
	frame, err := p.References.Frame(v.Context(), v.PathValue("line"), reference.Key(v.PathValue("key")))
	if err != nil {
		return err
	}
	return servePicture(w, v, frame)
}
