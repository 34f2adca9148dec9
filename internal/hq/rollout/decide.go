package rollout

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/refusal"
	"kestrel/internal/plan"
)

// Every error from Decide and Preview matches one of these.
var (
	ErrBadInput = refusal.ErrBadInput
	ErrRefused  = refusal.ErrRefused
	// ErrWrongEpoch is the ErrRefused of a request that expected another epoch.
	ErrWrongEpoch = fmt.Errorf("wrong epoch: %w", ErrRefused)
)

// BadInput returns an error that matches ErrBadInput.
func BadInput(format string, args ...any) error { return refusal.BadInput(format, args...) }

func refused(format string, args ...any) error { return refusal.Refused(format, args...) }

const (
	// MaxReason is the most bytes that a reason may have.
	MaxReason = 2000
	// MaxRequestID is the most bytes that a request's id may have.
	MaxRequestID = 128
	// maxDetails is how many details the history keeps of a change. Its first result has them all.
	maxDetails = 50
)

// Request is a command with who gave it, when and why.
type Request struct {
	// ID makes a retry the same change. It may be empty.
	ID string
	By string
	// Login is set if By is a sign-on.
	Login api.Login
	// Time is the leader's wall clock. A request that may begin a wave has the site agents' too.
	Time        time.Time
	AgentClocks []time.Time
	// Expect, if set, is the epoch that the fleet must be at, and ExpectMark the mark that its epoch must have.
	Expect     *plan.Epoch
	ExpectMark plan.Mark
	Reason     string
	// SignOn says that people can come in through an identity provider, without a token.
	SignOn  bool
	Command Command
	// Suspensions are the replicas' orders that stand when a rollback is decided.
	Suspensions plan.Orders
	// Founds is the run that a blank HQ begins with this change, which needs no opening.
	Founds plan.RunID
	// ReplicasLevel is a build.Level that every replica has just said it has reached. A fleet is founded at it.
	ReplicasLevel int
	// LastEnding is the highest number that an ending of anybody's sessions has had. At an HQ that is behind, that is ahead of the state's.
	LastEnding plan.Epoch
}

// Decide works out what a request does. The result holds once the change has been applied. A nil change means that
// there is nothing to commit; that, like an error, is only as current as s is.
func (s *State) Decide(req Request) (*Change, api.Result, error) {
	if len(req.ID) > MaxRequestID {
		return nil, api.Result{}, BadInput("a request id may have at most %d bytes", MaxRequestID)
	}
	if len(req.Reason) > MaxReason {
		return nil, api.Result{}, BadInput("a reason may have at most %d bytes", MaxReason)
	}
	entry := api.Entry{Seq: s.Seq + 1, Time: req.Time.UTC(), By: req.By, Login: req.Login, Reason: strings.TrimSpace(req.Reason), Request: req.ID}
	if req.Login.Run != s.Runs.Current {
		entry.Login.Run = 0
	}
	if req.ID != "" {
		entry.Command = fingerprint(req.Command).String()[:16]
		if done := s.MadeBy(req.ID); done != nil {
			if done.Command == entry.Command && done.By == req.By {
				return nil, done.Result(), nil
			}
			return nil, api.Result{}, BadInput("the request id %q was used for another request", req.ID)
		}
	}
	if req.Expect != nil && *req.Expect != s.Epoch {
		return nil, api.Result{}, refusal.Of(ErrWrongEpoch, fmt.Errorf("the fleet is at epoch %d, not %d: look at it again first", s.Epoch, *req.Expect))
	}
	if req.ExpectMark != 0 && req.ExpectMark != s.Point().Mark {
		return nil, api.Result{}, refusal.Of(ErrWrongEpoch, fmt.Errorf("epoch %d has the mark %d, not %d: look at the fleet again first", s.Epoch, s.Point().Mark, req.ExpectMark))
	}
	d := &draft{State: *s, before: s, entry: entry, clocks: Clocks{entry.Time, req.AgentClocks}, signOn: req.SignOn, lastEnding: req.LastEnding}
	founding := Patch{Run: req.Founds}
	if req.Founds != 0 {
		founding.Level = req.ReplicasLevel
	}
	d.assign(founding, nil)
	if err := d.checkTwoPeople(req.Command); err != nil {
		return nil, api.Result{}, err
	}
	if err := req.Command.decide(d); err != nil {
		return nil, api.Result{}, err
	}
	if err := d.checkRedirect(s, req.Command); err != nil {
		return nil, api.Result{}, err
	}
	d.voidRevokedConsents()
	d.resetAlone()
	d.noteSuspensions(req)
	if d.raised {
		d.skipRevived()
		d.settle()
		d.keepReliedOn()
		d.noteReached(s)
	}
	d.entry.Epoch, d.entry.Moves = d.Epoch, append(d.entry.Moves, s.movesTo(&d.State)...)
	result := d.entry.Result()
	if result.Changed = len(d.patches) > 0; !result.Changed && d.entry.Action != api.ActionNote {
		return nil, result, nil
	}
	if more := len(d.entry.Details) - maxDetails; more > 0 {
		d.entry.Details = append(slices.Clone(d.entry.Details[:maxDetails]), fmt.Sprintf("and %d more", more))
	}
	change := &Change{After: s.Seq, Epoch: d.Epoch, Patches: d.patches, Notes: d.notes, Needs: d.needs}
	if d.raised {
		change.Touched = touchedBy(d)
	}
	if req.Founds != 0 {
		change.Patches = append(change.Patches, founding)
	}
	if !d.unrecorded {
		change.Entry = new(d.entry) // a copy, so that the history does not keep the whole draft alive
	}
	for i, note := range change.Notes {
		note.Seq, note.Epoch = d.entry.Seq+1+uint64(i), d.Epoch
	}
	return change, result, nil
}

// movesTo lists the rollouts that are paused, resumed or cancelled in the next state.
func (s *State) movesTo(next *State) (moves []api.Move) {
	for _, before := range s.Active() {
		after := next.Rollouts[before.Version]
		if after.Phase != before.Phase && (after.Phase.Active() || after.Phase == api.Cancelled) {
			moves = append(moves, after.move())
		}
	}
	return moves
}

func (r *Rollout) move() api.Move { return api.Move{Version: r.Version, To: r.Phase, Why: r.Why} }

// Enact decides a request and applies it in one step, outside the log.
func (s *State) Enact(req Request) (*State, api.Result, error) {
	change, result, err := s.Decide(req)
	if change == nil {
		return s, result, err
	}
	next, err := s.Apply(change)
	return next, result, err
}

func fingerprint(v any) plan.Digest {
	data, _ := json.Marshal(v) // commands hold only plain values
	return sha256.Sum256(fmt.Appendf(data, "%T", v))
}

// draft is a change being decided. Its State shows the patches so far, so rules can build on each other.
type draft struct {
	State
	// before is the state that the change is decided against.
	before  *State
	patches []Patch
	own     *ownMaps
	entry   api.Entry
	notes   []*api.Entry
	raised  bool
	needs   Need
	clocks  Clocks
	// bases says which lines the command lets serve. See settle.
	bases bases
	// unrecorded keeps the change out of the history.
	unrecorded bool
	signOn     bool
	// lastEnding is that of the Request.
	lastEnding plan.Epoch
	// interrupted is, at an opening, the run that a restore has ended, if any.
	interrupted plan.RunID
}

func (d *draft) put(p Patch) {
	d.assign(p, d.own)
	d.patches = append(d.patches, p)
}

// raise gives the change an epoch of its own, as any must that alters a plan, and returns it.
func (d *draft) raise() plan.Epoch {
	d.Epoch, d.raised = d.nextEpoch(), true
	return d.Epoch
}

// say states what the command did, or found already done.
func (d *draft) say(action api.Action, v plan.Version, format string, args ...any) {
	d.entry.Action, d.entry.Version, d.entry.Summary = action, v, fmt.Sprintf(format, args...)
}

func (d *draft) detail(format string, args ...any) {
	d.entry.Details = append(d.entry.Details, fmt.Sprintf(format, args...))
}

// retell records a move that the state does not show, for those who have followed a history that HQ has lost.
func (d *draft) retell(r *Rollout) { d.entry.Moves = append(d.entry.Moves, r.move()) }

func (d *draft) needReason() error {
	if d.entry.Reason == "" {
		return BadInput("this needs a reason for the audit history: give --reason")
	}
	return nil
}

func byAge(a, b plan.Release) int {
	return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.Version, b.Version))
}
