package rollout

import (
	"kestrel/internal/api"
	"kestrel/internal/hq/trust"
)

// Trust returns the state's tokens, machines and webhooks, with the roster.
func (s *State) Trust() trust.View {
	return trust.View{Records: &s.Records, Fleet: s.Fleet, Closed: s.Closed}
}

// Trust makes a Command of a change to those.
func Trust[C trust.Command](c C) Command { return trusting[C]{c} }

// trusting keeps the command's type, which is a part of the hash by which a retry is known.
type trusting[C trust.Command] struct{ Command C }

func (c trusting[C]) decide(d *draft) error {
	if revoke, is := any(c.Command).(trust.RevokeToken); is {
		d.revokeLost(revoke.Name)
	}
	return c.Command.Decide(d.trust())
}

func (d *draft) trust() *trust.Draft {
	return &trust.Draft{
		View: d.Trust(), Entry: &d.entry, Epoch: d.Epoch, LastEnding: d.lastEnding,
		Raise: d.raise, Detail: d.detail, NeedReason: d.needReason,
		Put: func(r trust.Records) { d.put(Patch{Records: r}) },
		Say: func(action api.Action, format string, args ...any) { d.say(action, "", format, args...) },
	}
}
