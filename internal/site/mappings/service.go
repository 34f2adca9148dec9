package mappings

import (
	"context"
	"errors"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/labelfile"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/site/otheragents"
)

const (
	pathExchange = "/mappings/v1/exchange"
	// copyInterval is how often an agent asks the other for edits. It also asks before each use, for up to readTimeout.
	copyInterval = 5 * time.Second
	readTimeout  = time.Second
	writeTimeout = 10 * time.Second
)

// Options are what the service needs of its agent.
type Options struct {
	// Data is the agent's data folder.
	Data string
	// Agents are the plant's, which LAN calls.
	Agents    otheragents.Set
	LAN       *http.Client
	Authorize func(*http.Request, ...plan.Role) (who string, err error)
	// Plan returns nil until the agent has one, and no token is accepted before then.
	Plan func() *plan.Plan
}

// Service is one agent's mappings.
type Service struct {
	Options
	store
}

// Open loads them.
func Open(o Options) (*Service, error) {
	s := &Service{Options: o, store: store{path: filepath.Join(o.Data, File)}}
	return s, s.load()
}

// Edits returns every change that the plant has made, for the audit.
func (s *Service) Edits() []Edit { return s.get() }

// Mount adds the calls of people and of the other agent.
func (s *Service) Mount(mux *http.ServeMux) {
	list := func(r *http.Request) (labelfile.Known, error) { return s.Known(r.Context()), nil }
	mux.Handle("GET "+labelfile.PathMappings, rpc.AdmitRead(s.Authorize, list, plan.Labels, plan.PlantViewer))
	mux.Handle("POST "+labelfile.PathMappings, rpc.AdmitCall(s.Authorize, s.change, plan.PlantQuality))
	mux.Handle("POST "+pathExchange, rpc.Only(rpc.Handle(s.answer), pki.Site))
}

// Known returns what helps to read the plant's files.
func (s *Service) Known(ctx context.Context) labelfile.Known {
	whole, _ := s.exchange(ctx, readTimeout, nil)
	p := s.Plan()
	known := labelfile.Known{Plant: string(p.Plant), Lines: []string{}, Classes: p.Site.Classes, Mappings: s.get().standing()}
	known.Partial, known.Unheard = !s.whole.Load(), !whole
	for _, line := range p.Lines {
		known.Lines = append(known.Lines, path.Base(string(line.ID)))
		for _, model := range line.Models {
			known.Models = append(known.Models, model.String())
		}
	}
	slices.Sort(known.Models)
	known.Models = slices.Compact(known.Models)
	return known
}

// MayLack copies the other agents' edits, and reports whether that has failed.
func (s *Service) MayLack(ctx context.Context) bool {
	whole, _ := s.exchange(ctx, writeTimeout, nil)
	return !whole
}

func (s *Service) change(ctx context.Context, by string, c labelfile.Change) (changed labelfile.Changed, _ error) {
	_, _ = s.exchange(ctx, readTimeout, nil) // a mapping that is missed here stands beside the new one, and neither is used
	if err := s.grow(func(h history) (history, error) { return h.changed(by, c) }); err != nil {
		return changed, err
	}
	if _, err := s.exchange(ctx, writeTimeout, s.get()); err != nil {
		changed.Uncopied = rpc.Plainly(err)
	}
	changed.Ignored = c.Mapping.Ignored
	return changed, nil
}

// offer gives the other agent edits, and asks for those whose ids are not in Have.
type offer struct {
	Have []string `json:"have"`
	// Ignoring has the ids of those whose copies have their ignored columns.
	Ignoring []string `json:"ignoring,omitempty"`
	Edits    history  `json:"edits,omitempty"`
}

func (s *Service) answer(_ context.Context, _ pki.Name, o offer) (history, error) {
	err := s.merge(o.Edits)
	if len(o.Have) == 0 { // as in a new plant, where the agent that started first found nobody to ask
		s.noteWhole()
	}
	return slices.DeleteFunc(slices.Clone(s.get()), func(e Edit) bool {
		_, has := slices.BinarySearch(o.Have, e.ID)
		_, whole := slices.BinarySearch(o.Ignoring, e.ID)
		return has && (whole || len(e.Mapping.Ignored) == 0)
	}), err
}

func (s *Service) exchange(ctx context.Context, timeout time.Duration, edits history) (whole bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	o := offer{Edits: edits, Ignoring: s.get().ignoring()}
	for _, e := range s.get() {
		o.Have = append(o.Have, e.ID)
	}
	var failures []error
	p, progress := s.Plan(), map[string]otheragents.Progress{}
	for _, addr := range s.Agents.Others() {
		lacking, err := rpc.Call[history](ctx, s.LAN, addr, pathExchange, o)
		if err == nil {
			progress[addr], err = otheragents.Copying, s.merge(lacking)
		}
		if err == nil {
			progress[addr] = otheragents.Copied
		} else if s.Agents.Counts(p, addr, progress[addr]) {
			failures = append(failures, err)
		}
	}
	if failures == nil {
		s.noteWhole()
	}
	return s.Agents.Whole(p, false, func(addr string) otheragents.Progress { return progress[addr] }), errors.Join(failures...)
}

// Run copies the other agent's edits until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for running := true; running; running = clock.Sleep(ctx, copyInterval) {
		_, _ = s.exchange(ctx, writeTimeout, nil) // the polls between the agents report a silent one
	}
}
