package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Ledger is what a person should know of a site agent's records and labels. The zero value is all well.
type Ledger struct {
	// Rebuilding says that the agent is building its index again, after damage or an upgrade.
	Rebuilding bool `json:"rebuilding,omitempty"`
	// Copying says that another agent may have records, labels or references that it lacks.
	Copying bool `json:"copying,omitempty"`
	// Counting says that it has stored records which are not in its counts yet, after a rebuild or a copy.
	Counting bool `json:"counting,omitempty"`
	// RoomHours is set if its disk will hold less than the retention, and says how many hours of production that is.
	RoomHours int64 `json:"room_hours,omitempty"`
	// DiskLow says that the agent will have to delete records early unless it gets more room. FreeMB is what it has.
	DiskLow bool  `json:"disk_low,omitempty"`
	FreeMB  int64 `json:"free_mb,omitempty"`
	// Full says that it refuses labels for want of room.
	Full bool `json:"full,omitempty"`
	// SlowDisk says that its disk takes so long over a write that labels may be refused.
	SlowDisk bool `json:"slow_disk,omitempty"`
	// Cuts says what it has deleted early within the last day.
	Cuts []Cut `json:"cuts,omitempty"`
	// Overrun has the lines whose ids come round without rest, and Undated those whose labels are being refused because
	// they do not say which of an id's parts they mean.
	Overrun []fleet.LineID `json:"overrun,omitempty"`
	Undated []fleet.LineID `json:"undated,omitempty"`
	// Unmatched counts the last day's labels that fit no part, in whole batches.
	Unmatched int `json:"unmatched_labels,omitempty"`
	// Clocks has the nodes whose clocks differ from the agent's.
	Clocks []Clock `json:"clocks,omitempty"`
}

// Kept is one of the things that a site agent keeps.
type Kept string

// The things kept.
const (
	KeptRecords Kept = "records"
	KeptLabels  Kept = "labels"
	KeptIndex   Kept = "index"
	// KeptPasses are the records of a withdrawn version's passes, which are held beyond retention.
	KeptPasses Kept = "passes"
)

// Cut says that the oldest of something went before its time, and for how many hours the rest has been kept.
type Cut struct {
	What    Kept         `json:"what"`
	Version plan.Version `json:"version,omitempty"`
	Hours   int64        `json:"hours"`
}

// Clock says by how many seconds a node's clock is ahead.
type Clock struct {
	Node  fleet.NodeID `json:"node"`
	Ahead int64        `json:"ahead_s"`
}

// Warnings returns a sentence for each thing that is wrong, worst first. Each can follow the agent's name and a colon.
func (l Ledger) Warnings() (all []string) {
	say := func(format string, args ...any) { all = append(all, fmt.Sprintf(format, args...)) }
	if l.Rebuilding {
		say("it is rebuilding its index of parts, and takes no labels and gives no trace until that is done")
	}
	if l.Copying {
		say("it has not finished copying from the other agent, or cannot reach it: do not replace that one until this is done")
	}
	if l.Counting {
		say("it is counting its stored records: until that is done it gives the gate nothing, and may call a label unmatched that will count")
	}
	for _, c := range l.Cuts {
		switch kept := prose.Count(int(c.Hours), "hour"); c.What {
		case KeptPasses:
			say("the oldest held passes of %s were deleted for want of disk space: save its trace, and release the records of finished recalls", cmp.Or(c.Version, "a withdrawn version"))
		case KeptIndex:
			say("for want of disk space, labels count only for the parts of the last %s", kept)
		case KeptRecords, KeptLabels:
			say("%s older than %s were deleted for want of disk space, before the end of their retention", c.What, kept)
		}
	}
	if l.Full {
		say("it takes no labels for want of disk space: make room, or release the records of finished recalls")
	}
	if l.SlowDisk {
		say("its disk takes over a second for each write, so labels may be refused, or have no second copy there: relieve or replace the disk")
	}
	if l.DiskLow {
		say("the disk has %.1f GB free, and below 2.1 GB the oldest records go early: make room, or shorten the plant's retention", float64(l.FreeMB)/1000)
	}
	if l.RoomHours > 0 {
		say("at the present rate its disk will hold only %.1f days of records, which is less than the plant's retention: make room, or shorten that", float64(l.RoomHours)/24)
	}
	if len(l.Overrun) > 0 {
		say(`part ids on %s come round within ten minutes, or seem to, so each verdict counts as a part, and labels need the exact "judged": `+
			`have the stations send longer ids. If those are further cameras' verdicts, give the line "cameras: {views: N}" in the fleet file`, prose.Some(l.Overrun))
	}
	if len(l.Undated) > 0 {
		say(`labels for %s are being refused, because their ids have named several parts: send "judged" with them`, prose.Some(l.Undated))
	}
	if l.Unmatched > 0 {
		say("%d or more of the last day's labels fit no part: check that they have the ids and lines that the stations send", l.Unmatched)
	}
	if len(l.Clocks) > 0 {
		all = append(all, l.clockWarning())
	}
	return all
}

func (l Ledger) clockWarning() string {
	size := func(c Clock) time.Duration { return (time.Duration(c.Ahead) * time.Second).Abs() }
	worst := slices.MaxFunc(l.Clocks, func(a, b Clock) int { return cmp.Compare(size(a), size(b)) })
	way := "ahead of"
	if worst.Ahead < 0 {
		way = "behind"
	}
	text := fmt.Sprintf("the clock of %s is %s %s this agent's", worst.Node, size(worst), way)
	if others := len(l.Clocks) - 1; others > 0 {
		text += fmt.Sprintf(", and that of %s differs too", prose.Count(others, "more node"))
	}
	return text
}
