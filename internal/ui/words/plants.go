package words

import (
	"cmp"
	"fmt"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// HQ says what is wrong with HQ itself.
func HQ(s api.Status) Note {
	switch {
	case s.Stale && s.HQ.Closed:
		return Alarm.Of("STALE: HQ is closed, so this plan may be old. %s", s.HQ.Trouble)
	case s.Stale:
		return Alarm.Of("STALE: hq/%d has no majority, so this plan may be old. %s", s.HQ.Number, s.HQ.Trouble)
	case len(s.HQ.Silent) > 0:
		var names []string
		for _, n := range s.HQ.Silent {
			names = append(names, fmt.Sprintf("hq/%d", n))
		}
		return Wary.Of("HQ works, but gets no answer from %s", strings.Join(names, ", "))
	}
	return Note{}
}

// Plant says the one thing that matters most about a plant, beyond its nodes.
func Plant(plant api.PlantStatus) Note {
	switch {
	case plant.Awaited:
		return Active.Of("%s", plant.Reason)
	case plant.State == health.Unknown && (plant.NotBuilt || plant.Maintenance):
		return Wary.Of("%s", plant.Reason)
	case plant.State == health.Unknown:
		return Alarm.Of("%s", plant.Reason)
	case len(plant.Withdrawn) > 0 && !plant.Diverged:
		return Alarm.Of("rolled back %s locally", Latest(plant.Withdrawn, 3))
	case plant.State == health.Pending:
		return Wary.Of("heard %s ago; %s", Seconds(plant.Age), plant.Reason)
	}
	for _, d := range plant.Deliveries {
		switch {
		case d.Trouble != "":
			return Alarm.Of("%s: %s", d.Version, d.Trouble)
		case d.Have < d.Size:
			return Active.Of("%s: %d%% over the link", d.Version, 100*d.Have/d.Size)
		case d.OnDisk < d.Nodes:
			return Active.Of("%s: on %d/%d disks", d.Version, d.OnDisk, d.Nodes)
		}
	}
	return Wary.Of("%s", plant.Reason)
}

// Fetch describes a site agent's download.
func Fetch(f health.Fetch) Note {
	if f.Trouble != "" {
		return Alarm.Of("download of %s stuck at %s: %s", f.Version, Size(f.Have), f.Trouble.Words())
	}
	return Active.Of("downloading %s: %s", f.Version, Size(f.Have))
}

// WaysOut says how a line that is refused comes to leave a withdrawn version.
const WaysOut = "A line with too few nodes serving leaves by itself once a line mate is back or added, or at once after 'kestrel plant allow-stop'. " +
	"One with no good version left needs 'kestrel rollback --to'."

// Order says what a plant decided, to follow the name of who did.
func Order(o api.Order) string {
	switch o.Kind {
	case plan.OperatorRollback, plan.CountsRollback:
		return fmt.Sprintf("rolled back %s in this plant", cmp.Or(string(o.Version), prose.Some(o.Versions)))
	case plan.Held, plan.DisagreementAlarm:
		return fmt.Sprintf("held %s in shadow in %s", o.Version, cmp.Or(string(o.Line), "this plant"))
	case plan.AllowStop:
		return fmt.Sprintf("allowed line %s to stop in order to leave %s", o.Line, cmp.Or(o.Version, "its version"))
	case api.ReplaceNode:
		return fmt.Sprintf("let a spare replace node %s", o.Node)
	case api.AcceptNormal:
		return fmt.Sprintf("accepted what line %s shows as normal", o.Line)
	case api.ReleaseRecords:
		return fmt.Sprintf("released the held records of %s", o.Version)
	case api.AddReferences:
		return fmt.Sprintf("added references to line %s", o.Line)
	case api.ChangeReferences:
		return fmt.Sprintf("changed the class or origin of references of line %s", o.Line)
	case api.RemoveReferences:
		return fmt.Sprintf("removed references from line %s", o.Line)
	case api.SaveMapping:
		return "saved a mapping for label files"
	case api.ForgetMapping:
		return "forgot a mapping for label files"
	case plan.Suspension:
		return fmt.Sprintf("asked HQ to roll back %s, which is suspended until HQ decides", o.Version)
	case plan.WentBack:
		return "started from an old disk, and went back to an earlier plan"
	case plan.StartNode:
		return fmt.Sprintf("let node %s start", o.Node)
	}
	return string(o.Kind)
}

// Link says whether a site agent hears from HQ.
func Link(s api.SiteStatus) Note {
	if !s.Connected {
		// An agent on an empty disk knows only of the time since it started.
		return Alarm.Of("CUT OFF: no answer from HQ for at least %s", Seconds(s.HQAge))
	}
	return Well.Of("HQ answered %s ago", Seconds(s.HQAge))
}
