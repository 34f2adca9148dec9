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
		d.entry.Token = revoke.Name
		d.revokeLost(revoke.Name)
		d.nameTokensOf(revoke.Name)
		if err := d.revokeAliases(revoke.Name); err != nil {
			return err
		}
	}
	if err := c.Command.Decide(d.trust()); err != nil {
		return err
	}
	d.noteEnrolled()
	// A plan names only the runs that have begun an epoch, and so could not tell otherwise whether it knows of this change.
	makes := d.entry.Action == api.ActionCreateToken || d.entry.Action == api.ActionAddWebhook
	if makes && len(d.patches) > 0 && d.Runs.Current != d.Runs.OfEpoch && d.hasReopened() {
		d.raise()
	}
	return nil
}

// trustChange is any Command that Trust has made.
type trustChange interface{ changesTrust() }

func (trusting[C]) changesTrust() {}

// revokeAliases ends the sessions that a person's account has begun under another name.
func (d *draft) revokeAliases(name string) error {
	if !api.IsPerson(name) {
		return nil
	}
	for _, alias := range d.aliases(name) {
		if err := (trust.RevokeToken{Name: alias}).Decide(d.trust()); err != nil {
			return err
		}
		d.detail("so are those of %s, which is the same account", alias)
	}
	return nil
}

func (d *draft) trust() *trust.Draft {
	return &trust.Draft{
		View: d.Trust(), Entry: &d.entry, Epoch: d.Epoch, LastEnding: d.lastEnding,
		Raise: d.raise, Detail: d.detail, NeedReason: d.needReason, Descends: d.descends,
		Put: func(r trust.Records) { d.put(Patch{Records: r}) },
		Say: func(action api.Action, format string, args ...any) { d.say(action, "", format, args...) },
	}
}
