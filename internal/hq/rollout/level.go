package rollout

import "kestrel/internal/api"

// RaiseLevel ends an upgrade of HQ: it takes the fleet to the level, although no setting needs that yet. It needs a reason.
type RaiseLevel struct{ Level int }

func (c RaiseLevel) decide(d *draft) error {
	if err := d.needReason(); err != nil {
		return err
	}
	if c.Level <= d.Level {
		d.say(api.ActionRaiseLevel, "", "the fleet is at level %d already", d.Level)
		return nil
	}
	d.needLevel(c.Level, "this command")
	d.say(api.ActionRaiseLevel, "", "raised the fleet to level %d", c.Level)
	return nil
}

// needLevel is for a command that stores something which a replica below that build.Level would drop or misread.
// It raises the fleet's level. HQ commits such a change only once every replica has said that it is at the level, and
// otherwise refuses it. A way out of service must therefore never call this.
// what is the subject of a sentence, as in "the setting views_per_part".
func (d *draft) needLevel(level int, what string) {
	if level <= d.Level {
		return
	}
	d.raise() // plans repeat the level
	d.put(Patch{Level: level})
	d.needs = Need{level, what}
	d.detail("%s raises the fleet to level %d, so HQ can no longer go back to an earlier release", what, level)
}

// Need is the level to which a change raises the fleet, and what in it needs that. The zero value is none.
type Need struct {
	Level int
	What  string
}

// HighestLevel returns the level that it takes to read all of the states, with those that restores have set aside in them.
func HighestLevel(states ...*State) (level int) {
	for _, s := range states {
		level = max(level, s.Level, HighestLevel(s.Aside()...))
	}
	return level
}
