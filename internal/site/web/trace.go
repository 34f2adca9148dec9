package web

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

const (
	// shownParts is how many parts the page lists at a time, and reachedParts how many it can page through. A trace may
	// have many millions, which are for the download.
	shownParts   = 50
	reachedParts = 5000
	// countingTime is how long the page counts a trace's parts.
	countingTime = 20 * time.Second
)

var errEnough = errors.New("the page has counted for long enough")

// tracePage is the trace's form, and the start of its result.
type tracePage struct {
	Versions []plan.Version
	Zone     string
	Asked    bool
	Refusal  string
	Parts    []tracedPart
	Pager    pager
	// Unfinished says that the count was given up, so that Parts may not be the earliest, and Gaps not all.
	Unfinished bool
	Gaps       ui.Folded[part.Gap]
	// Part is the id that was asked for, if any. Others has the verdicts on it that the query leaves out.
	Part   string
	Others []tracedPart
	// Widened counts the parts that are listed although their time is outside the range.
	Widened int
}

type tracedPart struct {
	ID, Second string
	Version    plan.Version
	// JudgedBy is the version with its variant and runner.
	JudgedBy string
	Rejected bool
	Time     time.Time
	Node     fleet.NodeID
}

func parseQuery(v *ui.Visit) (q part.Query, _ error) {
	var faults [2]error
	q.Suspect, q.Part = v.FormValue("suspect") != "", strings.TrimSpace(v.FormValue("part"))
	q.Others = q.Part != ""
	q.Version, faults[0] = plan.ParseVersion(strings.TrimSpace(v.FormValue("version")))
	q.From, q.To, faults[1] = part.ParseRange("From", v.FormValue("from"), "To", v.FormValue("to"))
	if err := errors.Join(faults[:]...); err != nil {
		return q, rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	return q, nil
}

// read asks every agent's API for the visit's trace, and hands it to use.
func (p *pages) read(v *ui.Visit, use func(part.Query, *part.Trace) error) error {
	q, err := parseQuery(v)
	if err != nil {
		return err
	}
	return p.ask(v, q, func(trace *part.Trace, _ agentCall) error { return use(q, trace) })
}

// agentCall returns the body of one agent's answer.
type agentCall func(ctx context.Context, agent, method, path string, body []byte) (io.ReadCloser, error)

func (p *pages) ask(v *ui.Visit, q part.Query, use func(*part.Trace, agentCall) error) error {
	body, err := json.Marshal(q)
	if err != nil {
		return err
	}
	// A scan may find nothing to send for minutes, so only pings can tell it from an agent that has frozen.
	others := rpc.CallTrusted(p.Identity, rpc.NewCommandClient(p.Identity.ClientTLS(pki.Site), p.Proxy))
	defer others.CloseIdleConnections()
	const self = "agent"
	call := func(ctx context.Context, agent, method, path string, body []byte) (io.ReadCloser, error) {
		client := others
		if agent == self {
			client = rpc.Loopback(p.api, v.Token)
		}
		return rpc.Open(ctx, client, v.Token, method, agent, path, body)
	}
	trace, err := part.OpenTrace(v.Context(), q, append([]string{self}, p.Others...), func(ctx context.Context, agent string) (io.ReadCloser, error) {
		return call(ctx, agent, http.MethodPost, part.PathTrace, body)
	})
	if err != nil {
		return err
	}
	defer trace.Close()
	return use(trace, call)
}

func (p *pages) trace(v *ui.Visit) (ui.Page, error) {
	versions := slices.Concat(p.Status().Withdrawn, slices.Collect(maps.Keys(p.Memory().Plan.Models)))
	slices.Sort(versions)
	page := tracePage{Versions: slices.Compact(versions)}
	page.Zone, _ = time.Now().Zone()
	if v.FormValue("version") != "" {
		err := p.read(v, func(q part.Query, trace *part.Trace) error { return page.fill(v, q, trace) })
		if page.Asked = err == nil; err != nil {
			page.Refusal = err.Error()
		}
	}
	return ui.Page{Template: "trace", Title: "Trace", Section: "Trace", Data: page}, nil
}

func traced(node fleet.NodeID, r *part.Record) tracedPart {
	by := part.Verdict{Version: r.Version, Variant: r.Variant, Runner: r.Runner}.JudgedBy()
	return tracedPart{ID: strings.Clone(r.ID), Second: r.SecondOpinion(), Version: r.Version, JudgedBy: by, Rejected: r.Reject, Time: r.Time, Node: node}
}

func (page *tracePage) fill(v *ui.Visit, q part.Query, trace *part.Trace) error {
	wanted, total, deadline := skipped(v, reachedParts)+shownParts, 0, clock.Now()+countingTime
	var earliest []tracedPart
	err := trace.Each(func(node fleet.NodeID, r *part.Record) error {
		if clock.Now() > deadline {
			return errEnough
		}
		total++
		if len(earliest) == wanted && r.Time.After(earliest[wanted-1].Time) {
			return nil
		}
		found := traced(node, r)
		i, _ := slices.BinarySearchFunc(earliest, found, func(a, b tracedPart) int {
			return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Node, b.Node), cmp.Compare(a.ID, b.ID))
		})
		earliest = slices.Insert(earliest, i, found)
		earliest = earliest[:min(len(earliest), wanted)]
		return nil
	})
	page.Pager = pagerOf(v, shownParts, total, reachedParts)
	page.Parts = earliest[page.Pager.From:page.Pager.To]
	page.Part, page.Widened, page.Gaps = q.Part, trace.Widened, ui.Fold(trace.Gaps)
	for _, other := range trace.Others {
		page.Others = append(page.Others, traced(other.Node, &other.Record))
	}
	if errors.Is(err, errEnough) {
		page.Unfinished = true
		return nil
	}
	return err
}

// partPage is all that the plant knows of an id.
type partPage struct {
	part.History
	Gaps      ui.Folded[part.Gap]
	withdrawn []plan.Version
}

// Withdrawn reports whether HQ or the plant has rolled the version back.
func (page partPage) Withdrawn(v plan.Version) bool { return slices.Contains(page.withdrawn, v) }

// Stray reports whether the id is known to have verdicts only on other lines than the label's, or of other models.
func (page partPage) Stray(l part.Label) bool {
	fits := func(v part.Verdict) bool {
		return path.Base(string(v.Node.Line())) == path.Base(l.Line) && (l.Model == "" || l.Model == v.Model.String())
	}
	return !page.More && len(page.History.Gaps) == 0 && !slices.ContainsFunc(page.Verdicts, fits)
}

// Correction returns the address at which a label can be corrected, if it can.
func (partPage) Correction(l part.Label) string {
	if l.SecondLook || l.Challenge || l.Judged.IsZero() {
		return ""
	}
	return "/queue?" + naming(url.Values{}, part.Queued{Part: l.Part, Line: path.Base(l.Line), Model: l.Model, Judged: l.Judged}).Encode()
}

func (p *pages) part(v *ui.Visit) (ui.Page, error) {
	var page partPage
	id := part.NormalID(v.FormValue("id"))
	if id == "" {
		return ui.Page{Template: "part", Title: "Find a part", Section: "Part", Data: page}, nil
	}
	err := p.ask(v, part.QueryOfPart(id), func(trace *part.Trace, call agentCall) (err error) {
		page.History, err = trace.History(func(agent, path string) (io.ReadCloser, error) {
			return call(v.Context(), agent, http.MethodGet, path, nil)
		})
		return err
	})
	page.Gaps, page.withdrawn = ui.Fold(page.History.Gaps), p.Status().Withdrawn
	return ui.Page{Template: "part", Title: "Find a part", Section: "Part", Data: page}, err
}

// download streams the trace as CSV. A file that may lack parts says so in its name.
func (p *pages) download(w http.ResponseWriter, v *ui.Visit) error {
	return p.read(v, func(q part.Query, trace *part.Trace) error {
		name, known := fmt.Sprintf("%s-%s", p.Identity.Name.Plant(), q.Version), len(trace.Gaps)
		if q.Suspect {
			name += "-suspect"
		}
		if known > 0 {
			name += "-WITH-GAPS"
		}
		w.Header().Set("Content-Type", "text/csv; charset=utf-8")
		w.Header().Set("Content-Disposition", `attachment; filename="`+name+`.csv"`)
		table := part.NewTraceCSV(w)
		listed := false
		err := trace.Each(func(node fleet.NodeID, r *part.Record) error { listed = true; return table.Write(node, r) })
		// Without a row nothing has been sent yet. A file with gaps warns by its name.
		if err == nil && q.Part != "" && !listed && len(trace.Others)+len(trace.Gaps) == 0 {
			w.Header().Del("Content-Disposition")
			return rpc.Errorf(http.StatusNotFound, "the plant has no verdict on %.80q, which does not make the part safe: check the id", q.Part)
		}
		if cmp.Or(err, table.Flush()) != nil || known == 0 && len(trace.Gaps) > 0 {
			// The name has been sent, so only a failed download keeps this file from passing for whole. The agent
			// remembers damage that it found, and the next try names it at the start.
			panic(http.ErrAbortHandler)
		}
		return nil
	})
}
