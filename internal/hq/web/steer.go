package web

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
	"kestrel/internal/ui/words"
)

// steering is an action on a rollout, spelled out for the person who is to confirm it.
type steering struct {
	api.RolloutStatus
	Verb           string
	Button, Effect string
	// On is where it takes effect. Names is the wave that it acts on, and Scope the plant, line or node, if it needs one.
	On    []fleet.Scope
	Names int
	Scope fleet.Scope
	// Asks says what kind of scope the visitor has yet to name.
	Asks        string
	NeedsReason bool
	// Moot says why there is nothing to do, if there is not.
	Moot string
	// command is what HQ is asked about before the form is offered. Refusal is its answer, if it would not take that.
	command rollout.Command
	Refusal string
	// NeedsSecond says that HQ would only note the request, and Follows has what else it would say.
	NeedsSecond bool
	Follows     []string
	// Freeze is set if one holds the rollout back, whatever the action allows.
	Freeze *api.Freeze
	// Request makes the form one change, however often it is sent.
	Request string
	// Seen is the number of a change that is no newer than the page.
	Seen uint64
}

// LeftOut returns the plants and lines that the action does not touch, whatever its wave names.
func (s *steering) LeftOut() []fleet.Scope {
	if s.Scope != "" || s.Asks != "" {
		return nil
	}
	return slices.Concat(s.Except, s.Skipped)
}

// action is what a person can do to a rollout.
type action struct {
	// describe fills in the words.
	describe func(*steering) error
	do       func(context.Context, *hqclient.Client, *steering, api.Options) (api.Result, error)
}

var actions = map[string]action{
	"pause": {describePause, plainly}, "cancel": {describeCancel, plainly},
	"resume": {describeResume, func(ctx context.Context, hq *hqclient.Client, s *steering, o api.Options) (api.Result, error) {
		return hq.ResumeAs(ctx, s.Version, api.ResumeRequest{Options: o, Seen: s.Seen})
	}},
	"approve": {describeApproval, func(ctx context.Context, hq *hqclient.Client, s *steering, o api.Options) (api.Result, error) {
		return hq.ApproveWave(ctx, s.Version, s.Names, o)
	}},
	"advance": {describeWaiver, func(ctx context.Context, hq *hqclient.Client, s *steering, o api.Options) (api.Result, error) {
		return hq.AdvanceAs(ctx, s.Version, api.AdvanceRequest{Options: o, Seen: s.Seen})
	}},
	"excuse": {describeExcuse, func(ctx context.Context, hq *hqclient.Client, s *steering, o api.Options) (api.Result, error) {
		return hq.Excuse(ctx, s.Version, s.Scope, o)
	}},
	"skip": {describeSkip, func(ctx context.Context, hq *hqclient.Client, s *steering, o api.Options) (api.Result, error) {
		return hq.Skip(ctx, s.Version, s.Scope, o)
	}},
	lift: {describeLift, func(ctx context.Context, hq *hqclient.Client, s *steering, o api.Options) (api.Result, error) {
		return hq.LiftAs(ctx, s.Version, api.LiftRequest{Options: o, Scope: s.Scope, Seen: s.Seen})
	}},
}

// lift is the one action that outlasts its rollout.
const lift = "lift"

func plainly(ctx context.Context, hq *hqclient.Client, s *steering, o api.Options) (api.Result, error) {
	return hq.Steer(ctx, hqclient.Verb(s.Verb), s.Version, o)
}

func describePause(s *steering) error {
	s.Button = fmt.Sprintf("Pause the rollout of %s", s.Version)
	s.Effect = fmt.Sprintf("No further wave begins. The lines that have %s keep it, and the gate keeps watching them. Wave %d is on:", s.Version, s.Wave)
	if s.State == api.Paused {
		s.Moot = "It is paused already."
	}
	return nil
}

func describeResume(s *steering) error {
	s.Button = fmt.Sprintf("Resume the rollout of %s", s.Version)
	s.Effect = fmt.Sprintf("If the gate has paused it, this accepts what the gate found. It goes on once wave %d has passed. That wave is on:", s.Wave)
	s.command = rollout.Resume{Version: s.Version}
	if s.State == api.Running {
		s.Moot = "It is running already."
	}
	return nil
}

func describeCancel(s *steering) error {
	s.Button, s.On = fmt.Sprintf("Cancel the rollout of %s", s.Version), nil
	s.Effect = fmt.Sprintf("%s is not withdrawn, and may start again. No line has it yet.", s.Version)
	for _, w := range s.Waves[:words.NextWave(s.RolloutStatus)-1] {
		s.Effect = fmt.Sprintf("%s is not withdrawn, and may start again. These go back to their good version:", s.Version)
		s.On = append(s.On, w.On...)
	}
	s.On = outermost(s.On)
	return nil
}

// outermost drops the scopes that another covers.
func outermost(scopes []fleet.Scope) []fleet.Scope {
	all := fleet.NewScopes(scopes...)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(s fleet.Scope) bool {
		return s != fleet.Everything && all[fleet.Everything] || s.Kind() == "line" && all[fleet.Scope(fleet.LineID(s).Plant())]
	})
}

// wave checks the wave that the action names. Without one, a second click would act on the wave after it.
func (s *steering) wave() (api.WaveStatus, error) {
	if s.Names < 1 {
		return api.WaveStatus{}, rpc.Errorf(http.StatusBadRequest, "this action must name its wave")
	}
	if s.Names > len(s.Waves) {
		return api.WaveStatus{}, rpc.Errorf(http.StatusNotFound, "the rollout of %s has no wave %d", s.Version, s.Names)
	}
	return s.Waves[s.Names-1], nil
}

func describeApproval(s *steering) error {
	w, err := s.wave()
	s.Button, s.On = fmt.Sprintf("Approve wave %d of %s", s.Names, s.Version), w.On
	s.Effect = fmt.Sprintf("Once the waves before it have passed their gates, %s goes to:", s.Version)
	s.command = rollout.ApproveWave{Version: s.Version, Wave: s.Names}
	if !s.NeedsApproval || words.NextWave(s.RolloutStatus) != s.Names {
		s.Moot = fmt.Sprintf("Wave %d does not wait for approval now.", s.Names)
	}
	return err
}

func describeWaiver(s *steering) error {
	w, err := s.wave()
	s.Button, s.On, s.NeedsReason = fmt.Sprintf("Waive the gate of wave %d of %s", s.Names, s.Version), w.On, true
	s.Effect = "The wave passes without its soak and evidence, and lines that are in doubt get the version too. " +
		"Any hold that it waits for ends, also in the plants of earlier waves. " +
		"It still needs fresh reports from its required nodes, and the gate can still roll it back. The wave is on:"
	s.command = rollout.Advance{Version: s.Version}
	if w.State != api.WaveCurrent {
		s.Moot = fmt.Sprintf("Wave %d is not under way now.", s.Names)
	}
	return err
}

func describeExcuse(s *steering) error {
	s.describeScope("Excuse", "a plant, line or node", rollout.Excuse{Version: s.Version, Scope: s.Scope})
	s.Effect = fmt.Sprintf("No wave waits for these nodes any more, so no gate needs evidence from them. They still get %s once they can run it, unless their plant has rolled it back.", s.Version)
	return nil
}

func describeSkip(s *steering) error {
	s.describeScope("Skip", "a plant or line", rollout.Skip{Version: s.Version, Scope: s.Scope})
	s.Effect = fmt.Sprintf("These lines stay on their good version, or go back to it, also when %s is promoted. They are then free for another rollout.", s.Version)
	return nil
}

func describeLift(s *steering) error {
	if s.Scope == "" {
		return rpc.Errorf(http.StatusBadRequest, "this action must name a line, a plant or *")
	}
	s.Button, s.On, s.NeedsReason = fmt.Sprintf("Lift the hold of %s", s.Version), []fleet.Scope{s.Scope}, true
	s.Effect = fmt.Sprintf("No labels have cleared %s. After a lift, the same alarm rings again only if things get worse. This ends its hold on:", s.Version)
	s.command = rollout.Lift{Version: s.Version, Scope: s.Scope}
	return nil
}

func (s *steering) describeScope(verb, kinds string, command rollout.Command) {
	s.Button, s.NeedsReason = fmt.Sprintf("%s %s in the rollout of %s", verb, cmp.Or(string(s.Scope), kinds), s.Version), true
	if s.Scope == "" {
		s.On, s.Asks = nil, kinds
		return
	}
	s.On, s.command = []fleet.Scope{s.Scope}, command
}

// steered returns the action that the visit names. A page that was made for an earlier run of the version is refused.
func (p *pages) steered(v *ui.Visit, verb string) (*hqclient.Client, *steering, error) {
	name, err := version(v)
	hq, unavailable := p.client(v)
	if err = cmp.Or(err, unavailable); err != nil {
		return nil, nil, err
	}
	r, err := hq.Rollout(v.Context(), name)
	if err != nil {
		return nil, nil, err
	}
	if run := v.FormValue("run"); run != "" && run != fmt.Sprint(r.Epoch) {
		return nil, nil, rpc.Errorf(http.StatusConflict, "the rollout of %s has been started again since that page was shown", name)
	}
	s := &steering{RolloutStatus: r, Verb: verb, On: r.Waves[r.Wave-1].On, Request: rand.Text(), Seen: v.Seq}
	s.Names, _ = strconv.Atoi(v.FormValue("wave")) // an action that needs one refuses zero
	if text := strings.TrimSpace(v.FormValue("scope")); text != "" {
		if s.Scope, err = fleet.ParseScope(text); err != nil {
			return nil, nil, rpc.Errorf(http.StatusBadRequest, "%v", err)
		}
	}
	return hq, s, actions[verb].describe(s)
}

func (p *pages) confirmSteering(v *ui.Visit, verb string) (ui.Page, error) {
	hq, s, err := p.steered(v, verb)
	if err == nil && s.Scope != "" {
		// HQ refuses a place that the fleet lacks, and should do so before the reason is typed.
		_, err = hq.Status(v.Context(), s.Scope)
	}
	if err == nil && verb == string(hqclient.Advance) {
		// A loss that was proven after the last waiver is a reason for another.
		var e api.Explanation
		e, err = hq.Explain(v.Context(), s.Version)
		s.command = rollout.Advance{Version: s.Version, Losses: e.Losses, ReferenceDoubts: e.ReferenceDoubts}
		if len(e.ReferenceDoubts) > 0 {
			s.Effect = fmt.Sprintf("This accepts the doubt that reference images leave on %s. %s", prose.Some(e.ReferenceDoubts), s.Effect)
		}
		if len(e.Losses) > 0 {
			s.Effect = fmt.Sprintf("This accepts the loss that master images have proven on %s. %s", prose.Some(e.Losses), s.Effect)
		}
	}
	if err != nil {
		return ui.Page{}, err
	}
	if _, excuses := s.command.(rollout.Excuse); excuses && !p.replica.Reaches(s.Version, s.Scope) {
		s.Moot = fmt.Sprintf("%s is not in this rollout, so no wave waits for it.", s.Scope)
	}
	if !s.State.Active() && verb != lift {
		s.Moot = "The rollout has ended."
	}
	if s.command != nil {
		result, err := p.replica.Preview(v.Name, v.Token, s.command)
		s.Refusal, s.NeedsSecond = refusalOf(result, err), rollout.NeedsSecond(err)
		if verb == lift {
			s.Follows = result.Details
		}
	}
	if s.command != nil && !s.Emergency {
		s.Freeze = p.replica.Freeze()
	}
	return ui.Page{Template: "steer", Title: s.Button + "?", Section: "Rollouts", Data: s}, nil
}

func (p *pages) steer(v *ui.Visit, verb string) (next string, _ error) {
	hq, s, err := p.steered(v, verb)
	if err != nil {
		return "", err
	}
	options := api.Options{Reason: v.PostFormValue("reason")}
	if verb == string(hqclient.Advance) {
		// The API waives whichever wave is under way. Each wave begins with an epoch, and this one was read before the wave was.
		if s.Moot != "" {
			return "", rpc.Errorf(http.StatusConflict, "wave %d of %s is not under way any more", s.Names, s.Version)
		}
		options.Expect = &v.Epoch
	}
	s.Seen, _ = strconv.ParseUint(v.PostFormValue("seen"), 10, 64) // zero asks for no check
	err = checkChanged(actions[verb].do(hqclient.WithRequestID(v.Context(), v.PostFormValue("request")), hq, s, options))
	return "/rollouts/" + string(s.Version), err
}
