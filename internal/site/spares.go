package site

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
	"kestrel/internal/site/spare"
)

const (
	// keysFile is in the identity folder, so that an old or empty data folder lets no replaced node back in.
	keysFile   = "keys.json"
	keysFormat = 1
	// listFile has the orders that releases 2 and 3 have stored.
	listFile   = "spares.json"
	listFormat = 1
	// sparesPace is the time between looks at the orders, and the longest that the other agent may take to answer.
	sparesPace = time.Second
	// holdersPace is how often HQ is told of the nodes' keys while nothing changes, in case it has lost some.
	holdersPace = time.Minute
)

// spares keeps the book of the nodes' keys, and puts it in force.
type spares struct {
	identity *pki.Identity
	// changing is held while the file is written. Readers do not wait for it.
	changing sync.Mutex
	book     atomic.Pointer[spare.Book]
	// toldRun is the plan.RunID of the plan that the agent had when it last told HQ of the keys.
	toldRun atomic.Uint32
}

func openSpares(id *pki.Identity) (*spares, error) {
	var book spare.Book
	var list []spare.Order
	for _, err := range []error{
		durable.Load(filepath.Join(id.Dir(), keysFile), keysFormat, &book),
		durable.Load(filepath.Join(id.Dir(), listFile), listFormat, &list),
	} {
		if errors.Is(err, durable.ErrDamaged) {
			slog.Warn("the list of replaced nodes will be copied from the other agent", "error", err)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	// The other agent gets this with the book, and can then tell an HQ that has lost the key.
	proof, err := id.Reapply(nil)
	if err != nil {
		return nil, err
	}
	encode := base64.StdEncoding.EncodeToString
	own := spare.Holder{Node: fleet.NodeID(id.Name.ID), Key: id.KeyID(), Request: encode(proof.Request), Certificate: encode(proof.Held)}
	s := &spares{identity: id}
	s.enforce(book.With(spare.FromList(list)).With(spare.Book{Holders: []spare.Holder{own}}))
	return s, nil
}

func (s *spares) get() spare.Book { return *s.book.Load() }

// callers returns the keys of the nodes that have called.
func (s *spares) callers() (seen spare.Book) {
	for _, c := range s.identity.Callers(pki.Node) {
		seen.Holders = append(seen.Holders, spare.Holder{Node: fleet.NodeID(c.Name.ID), Key: c.Key, Admission: c.Admission})
	}
	return seen
}

// count returns how many spares have taken each name. A spare's certificate says what it is, so a new agent knows that too.
func (s *spares) count(replaced map[fleet.NodeID]plan.Epoch) map[fleet.NodeID]int {
	return s.get().With(s.callers()).Spares(replaced)
}

// change adds the keys of the nodes that have called, saves the edited book, and then puts it in force.
func (s *spares) change(edit func(spare.Book) spare.Book) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	next := edit(s.get().With(s.callers()))
	if reflect.DeepEqual(next, s.get()) {
		return nil
	}
	if err := durable.Save(filepath.Join(s.identity.Dir(), keysFile), keysFormat, next); err != nil {
		return err
	}
	s.enforce(next)
	return nil
}

func (s *spares) enforce(book spare.Book) {
	s.identity.Revoke(book.Ended()...)
	s.book.Store(&book)
}

func (s *spares) audit() (entries []api.Audit) {
	for _, o := range s.get().Orders {
		entries = append(entries, auditOf(o))
	}
	return entries
}

func auditOf(o spare.Order) api.Audit {
	return api.Audit{Order: api.Order{Kind: api.ReplaceNode, Node: o.Node, Reason: o.Reason}, Time: o.Time, By: o.By}
}

// sparesMessage is what two agents tell each other, in both directions.
type sparesMessage struct {
	Book spare.Book `json:"book"`
	// Silence, in an answer, is how long the agent has not heard the Node that the question named.
	Node    fleet.NodeID  `json:"node,omitempty"`
	Silence time.Duration `json:"silence,omitempty"`
	// Unheard says that this is only the time since the agent started. Release 4 does not say so.
	Unheard bool `json:"unheard,omitempty"`
}

func (s *site) mountSpares(mux *http.ServeMux) {
	mux.Handle("POST "+api.PathPlantReplace, rpc.AdmitCall(s.authorize, s.replace, plan.PlantOperator))
	mux.Handle("POST "+rpc.PathSpares, rpc.Only(rpc.Handle(s.answerSpares), pki.Site))
}

func (s *site) answerSpares(_ context.Context, _ pki.Name, in sparesMessage) (sparesMessage, error) {
	err := s.spares.change(func(b spare.Book) spare.Book { return b.With(in.Book).Lapsing(s.answers) })
	silence, heard := s.silence(in.Node)
	return sparesMessage{Book: s.spares.get(), Silence: silence, Unheard: !heard}, err
}

// shareSpares merges this agent's book with the other's. It returns how long neither has heard the node, and an error
// if that is this agent's word alone.
func (s *site) shareSpares(ctx context.Context, node fleet.NodeID) (silence time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(ctx, sparesPace)
	defer cancel()
	silence, _ = s.silence(node)
	for i, addr := range s.Config.Agents {
		if i+1 == s.Identity.Name.Number() {
			continue
		}
		answer, err := rpc.Call[sparesMessage](ctx, s.LAN, addr, rpc.PathSpares, sparesMessage{Book: s.spares.get(), Node: node})
		if err == nil {
			if !answer.Unheard {
				silence = min(silence, answer.Silence)
			}
			err = s.spares.change(func(b spare.Book) spare.Book { return b.With(answer.Book) })
		}
		if err != nil {
			return silence, err
		}
	}
	return silence, nil
}

// silence returns how long ago this agent heard the node, or else how long it has been listening.
func (s *site) silence(node fleet.NodeID) (_ time.Duration, heard bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, heard := s.rules.Node(node)
	return clock.Now() - max(last.At, s.booted), heard
}

func (s *site) answers(node fleet.NodeID) bool {
	silence, heard := s.silence(node)
	return heard && silence < spare.Silence
}

// keepSpares closes orders that have lapsed, and tells the other agent and HQ what they lack, until ctx ends.
func (s *site) keepSpares(ctx context.Context) {
	var shared, reported *spare.Book
	var due time.Duration
	var shownFor string
	for ok, failing := true, false; ok; ok = clock.Sleep(ctx, sparesPace) {
		err := s.spares.change(func(b spare.Book) spare.Book { return b.Lapsing(s.answers) })
		if err != nil && !failing {
			slog.Error("cannot save the list of the nodes' keys", "error", err)
		}
		failing = err != nil
		if clock.Now() >= due {
			reported, due = nil, clock.Now()+holdersPace
		}
		// Each leader is shown each list once. A plant that has diverged gets no plan, and so hears of no new run.
		var endings *pki.Endings
		occasion := fmt.Sprint(s.tenure(), s.Identity.ListIDs())
		if occasion != shownFor {
			reported, endings = nil, s.Identity.Endings()
		}
		now := s.spares.book.Load()
		if now != shared {
			if _, err := s.shareSpares(ctx, ""); err == nil {
				shared = now
			}
		}
		// HQ begins a run whenever it may have lost keys.
		if run := uint32(s.currentPlan().Point().Run); !s.connected() {
			reported = nil
		} else if (now != reported || run != s.spares.toldRun.Load()) && s.reportSpares(ctx, *now, endings) == nil {
			reported, shownFor = now, occasion
			s.spares.toldRun.Store(run)
		}
	}
}

// reportSpares asks HQ to ratify the spares that have been admitted, and then tells it of every key that stands,
// since a spare's order may have died with the agent that admitted it. Who gave an order and why stays in the plant.
func (s *site) reportSpares(ctx context.Context, book spare.Book, endings *pki.Endings) error {
	hq := enrol.UpstreamOf(s.Config, pki.Site)
	decode := func(text string) []byte {
		data, _ := base64.StdEncoding.DecodeString(text) // HQ takes nothing that is damaged
		return data
	}
	for _, o := range book.Orders {
		if o.Stage != spare.Admitted {
			continue
		}
		_, err := enrol.Call[struct{}](ctx, hq, s.link, rpc.PathRatify, rpc.Spare{Request: decode(o.Request), Token: o.Token, Bar: o.Bar, Sponsor: o.Sponsor, Ends: o.Ends})
		if enrol.Refused(err) {
			slog.Error("HQ will not ratify a spare", "node", o.Node, "error", err)
		} else if err != nil {
			return err
		}
		o.Stage = spare.Reported
		_ = s.spares.change(func(b spare.Book) spare.Book { return b.With(spare.Book{Orders: []spare.Order{o}}) }) // if this fails, HQ hears it again
	}
	keys := rpc.Spare{Holders: map[fleet.NodeID][]plan.KeyID{}, Admitted: map[plan.KeyID]plan.Admission{}, Endings: endings}
	for _, h := range book.Holders {
		o, admitted := book.Last(h.Node, func(o spare.Order) bool { return o.Key == h.Key })
		switch {
		case s.Identity.IsRevoked(h.Key) || admitted && o.Bar < s.Identity.BarOn(pki.Name{Role: pki.Node, ID: string(h.Node)}):
		case h.Request != "":
			keys.Agents = append(keys.Agents, pki.Application{Request: decode(h.Request), Held: decode(h.Certificate)})
		default:
			keys.Holders[h.Node] = append(keys.Holders[h.Node], h.Key)
			if h.Admission != (plan.Admission{}) {
				keys.Admitted[h.Key] = h.Admission
			}
		}
	}
	known, err := enrol.Call[rpc.Holders](ctx, hq, s.link, rpc.PathRatify, keys)
	if err != nil {
		return err
	}
	// A node may have died before this agent first heard it, and a spare must still end its key.
	var atHQ spare.Book
	for node, keys := range known.Keys {
		for _, key := range keys {
			atHQ.Holders = append(atHQ.Holders, spare.Holder{Node: node, Key: key, Ratified: true})
		}
	}
	_ = s.spares.change(func(b spare.Book) spare.Book { return b.With(atHQ) }) // the next report brings them again
	return nil
}

func (s *site) connected() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, connected := s.rules.Link(clock.Now())
	return connected
}

func (s *site) tenure() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rules.Tenure()
}
