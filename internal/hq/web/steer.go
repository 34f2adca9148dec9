package web

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net/http"
	"strconv"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
	"kestrel/internal/ui/words"
)

// steering is an action on a rollout, spelled out for the person who is to confirm it.
type steering struct {
	api.RolloutStatus
	Verb                     hqclient.Verb
	Question, Effect, Button string
	// On is where it takes effect, and Approves the wave that it approves, if any.
	On       []fleet.Scope
	Approves int
	// Moot says why there is nothing to do, if there is not.
	Moot string
	// Request makes the form one change, however often it is sent.
	Request string
}

// steered returns the rollout that the visit names. A page that was made for an earlier run of the version is refused.
func (p *pages) steered(v *ui.Visit) (*hqclient.Client, api.RolloutStatus, error) {
	name, err := version(v)
	hq, unavailable := p.client(v)
	if err = cmp.Or(err, unavailable); err != nil {
		return nil, api.RolloutStatus{}, err
	}
	r, err := hq.Rollout(v.Context(), name)
	if run := v.FormValue("run"); err == nil && run != "" && run != fmt.Sprint(r.Epoch) {
		err = rpc.Errorf(http.StatusConflict, "the rollout of %s has been started again since that page was shown", name)
	}
	return hq, r, err
}

func (p *pages) confirmSteering(v *ui.Visit, verb hqclient.Verb) (ui.Page, error) {
	_, r, err := p.steered(v)
	if err != nil {
		return ui.Page{}, err
	}
	s := steering{RolloutStatus: r, Verb: verb, On: r.Waves[r.Wave-1].On, Request: rand.Text()}
	switch verb {
	case hqclient.Approve:
		if s.Approves, err = waveOf(v); err != nil || s.Approves > len(r.Waves) {
			return ui.Page{}, cmp.Or(err, rpc.Errorf(http.StatusNotFound, "the rollout of %s has no wave %d", r.Version, s.Approves))
		}
		s.Button, s.On = fmt.Sprintf("Approve wave %d of %s", s.Approves, r.Version), r.Waves[s.Approves-1].On
		s.Effect = fmt.Sprintf("Once the waves before it have passed their gates, %s goes to:", r.Version)
		if !r.NeedsApproval || words.NextWave(r) != s.Approves {
			s.Moot = fmt.Sprintf("Wave %d does not wait for approval now.", s.Approves)
		}
	case hqclient.Pause:
		s.Button = fmt.Sprintf("Pause the rollout of %s", r.Version)
		s.Effect = fmt.Sprintf("No further wave begins. The lines that have %s keep it, and the gate keeps watching them. Wave %d is on:", r.Version, r.Wave)
		if r.State == api.Paused {
			s.Moot = "It is paused already."
		}
	default:
		s.Button = fmt.Sprintf("Resume the rollout of %s", r.Version)
		s.Effect = fmt.Sprintf("It goes on to the next wave once wave %d has passed its gate. That wave is on:", r.Wave)
		if r.State == api.Running {
			s.Moot = "It is running already."
		}
	}
	if s.Question = s.Button + "?"; !r.State.Active() {
		s.Moot = "The rollout has ended."
	}
	return ui.Page{Template: "steer", Title: s.Question, Section: "Rollouts", Data: s}, nil
}

func (p *pages) steer(v *ui.Visit, verb hqclient.Verb) (next string, _ error) {
	hq, r, err := p.steered(v)
	if err != nil {
		return "", err
	}
	ctx, options := hqclient.WithRequestID(v.Context(), v.PostFormValue("request")), api.Options{Reason: v.PostFormValue("reason")}
	if verb != hqclient.Approve {
		_, err = hq.Steer(ctx, verb, r.Version, options)
	} else if wave, missing := waveOf(v); missing != nil {
		err = missing
	} else {
		_, err = hq.ApproveWave(ctx, r.Version, wave, options)
	}
	return "/rollouts/" + string(r.Version), err
}

// waveOf returns the wave that an approval names. Without one, a second click would approve the wave after it.
func waveOf(v *ui.Visit) (int, error) {
	wave, err := strconv.Atoi(v.FormValue("wave"))
	if err != nil || wave < 1 {
		return 0, rpc.Errorf(http.StatusBadRequest, "an approval must name its wave")
	}
	return wave, nil
}
