package web

import (
	"cmp"
	"net/http"
	"strconv"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

const historyPage = 50

func (p *pages) models(v *ui.Visit) (ui.Page, error) {
	models, err := p.published(v)
	return ui.Page{Template: "models", Title: "Models", Section: "Models", Every: usual, Data: models}, err
}

// entries is a page of the history, newest first.
type entries struct {
	Version plan.Version
	Search  string
	Entries []*api.Entry
	// Older is the number before which the next page starts, or zero.
	Older uint64
}

func (p *pages) history(v *ui.Visit) (ui.Page, error) {
	before, err := entryNumber(cmp.Or(v.FormValue("before"), "0"))
	if err != nil {
		return ui.Page{}, err
	}
	page := entries{Version: plan.Version(v.FormValue("version")), Search: v.FormValue("search")}
	page.Entries, err = p.entries(v, api.HistoryQuery{Version: page.Version, Search: page.Search, Before: before, Limit: historyPage + 1})
	if len(page.Entries) > historyPage {
		page.Entries, page.Older = page.Entries[:historyPage], page.Entries[historyPage-1].Seq
	}
	return ui.Page{Template: "history", Title: "History", Section: "History", Every: 2 * usual, Data: page}, err
}

// decision shows one entry with its evidence.
func (p *pages) decision(v *ui.Visit) (ui.Page, error) {
	seq, err := entryNumber(v.PathValue("seq"))
	if err != nil {
		return ui.Page{}, err
	}
	found, err := p.entries(v, api.HistoryQuery{Before: seq + 1, Limit: 1})
	if err != nil {
		return ui.Page{}, err
	}
	if len(found) == 0 || found[0].Seq != seq {
		return ui.Page{}, rpc.Errorf(http.StatusNotFound, "the history has no entry %d", seq)
	}
	entry, evidence := found[0], newProof(found[0].Version, found[0].Evidence)
	entry.Evidence = nil // the page needs no link to itself
	return ui.Page{Template: "decision", Title: entry.Summary, Section: "History", Data: struct {
		*api.Entry
		Proof *proof
	}{entry, evidence}}, nil
}

func (p *pages) entries(v *ui.Visit, q api.HistoryQuery) ([]*api.Entry, error) {
	hq, err := p.client(v)
	if err != nil {
		return nil, err
	}
	list, err := hq.History(v.Context(), q)
	return newestFirst(list), err
}

func entryNumber(text string) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, rpc.Errorf(http.StatusNotFound, "%.80q is not the number of an entry", text)
	}
	return n, nil
}
