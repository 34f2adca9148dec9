package fleet

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // for machines that have no zone files

	"kestrel/internal/platform/yamlfile"
)

const (
	day  = 24 * time.Hour
	week = 7 * day
	// maxWindows is the most that a plant may list.
	maxWindows = 28
)

// Calendar says when a plant takes changes. The zero value means always.
type Calendar struct {
	// Zone is an IANA name. The windows follow its clocks, through daylight saving.
	Zone    string   `json:"time_zone,omitempty"`
	Windows []Window `json:"windows,omitempty"`
}

// Window is a time of day, on some days of the week. One that ends before it begins runs into the next day.
type Window struct {
	// Days has a bit for each time.Weekday on which it begins.
	Days uint8 `json:"days"`
	// From and To count from midnight.
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
}

var zones sync.Map

// In returns the time as the plant's clocks show it.
func (c Calendar) In(t time.Time) time.Time {
	zone, known := zones.Load(c.Zone)
	if !known {
		loaded, err := time.LoadLocation(c.Zone)
		if err != nil {
			loaded = time.UTC // the leader that read the file knew a zone that is newer than this program
		}
		zone, _ = zones.LoadOrStore(c.Zone, loaded)
	}
	return t.In(zone.(*time.Location))
}

// Opens returns the first time, from t on, at which the plant is within a window.
func (c Calendar) Opens(t time.Time) time.Time {
	for len(c.Windows) > 0 {
		t = c.In(t)
		opens := t.Add(c.wait(t))
		// The wait was counted on the plant's clocks, so it holds only until they are next put forward or back.
		_, change := t.ZoneBounds()
		if !change.After(t) || opens.Before(change) {
			return opens
		}
		t = change
	}
	return t
}

// wait returns how far the plant's clocks must go on until a window is open.
func (c Calendar) wait(local time.Time) time.Duration {
	hour, minute, second := local.Clock()
	now := time.Duration(local.Weekday())*day + clockTime(hour, minute) + time.Duration(second)*time.Second + time.Duration(local.Nanosecond())
	wait := week
	for _, w := range c.Windows {
		length := w.To - w.From
		if length < 0 {
			length += day
		}
		for _, begins := range w.days() {
			since := (now - time.Duration(begins)*day - w.From + week) % week
			if since < length {
				return 0
			}
			wait = min(wait, week-since)
		}
	}
	return wait
}

func clockTime(hour, minute int) time.Duration {
	return time.Duration(hour)*time.Hour + time.Duration(minute)*time.Minute
}

func (w Window) days() (days []time.Weekday) {
	for d := time.Sunday; d <= time.Saturday; d++ {
		if w.Days&(1<<d) != 0 {
			days = append(days, d)
		}
	}
	return days
}

func (w Window) String() string {
	var names []string
	for _, d := range w.days() {
		names = append(names, d.String()[:3])
	}
	clock := func(d time.Duration) string { return fmt.Sprintf("%02d:%02d", d/time.Hour, d%time.Hour/time.Minute) }
	return fmt.Sprintf("%s %s-%s", strings.Join(names, ","), clock(w.From), clock(w.To))
}

func (c Calendar) String() string {
	if len(c.Windows) == 0 {
		return strings.TrimSpace("always " + c.Zone)
	}
	return fmt.Sprintf("%v %s", c.Windows, c.Zone)
}

func readCalendar(zone, windows yamlfile.Value) Calendar {
	c := Calendar{Zone: zone.Text("")}
	// Local and localtime would be the zone of whichever replica leads.
	if _, err := time.LoadLocation(c.Zone); zone.Present() && (err != nil || slices.Contains([]string{"", "Local", "localtime"}, c.Zone)) {
		zone.Failf("%.60q is not a time zone: use an IANA name, such as Europe/Berlin", c.Zone)
	}
	if !windows.Present() {
		return c
	}
	for _, item := range windows.List() {
		w, err := parseWindow(item.Text(""))
		item.Check(err)
		c.Windows = append(c.Windows, w)
	}
	if len(c.Windows) == 0 || len(c.Windows) > maxWindows {
		windows.Failf("list 1 to %d windows, or leave windows out for a plant that always takes changes", maxWindows)
	}
	if !zone.Present() {
		windows.Failf("windows are in the plant's own time, so give its time_zone too, such as Europe/Berlin")
	}
	return c
}

var windowText = regexp.MustCompile(`^(.*?)\s*(\d\d?):([0-5]\d)\s*-\s*(\d\d?):([0-5]\d)$`)

func parseWindow(text string) (Window, error) {
	bad := func(why string) error {
		return fmt.Errorf(`%.60q is not a window: %s. Write it as "Mon-Fri 22:00-06:00" or "Sat,Sun 00:00-24:00", with the quotes`, text, why)
	}
	parts := windowText.FindStringSubmatch(strings.ReplaceAll(strings.TrimSpace(text), "–", "-"))
	if parts == nil {
		return Window{}, bad("it must end with two times of day")
	}
	number := func(i int) int {
		n, _ := strconv.Atoi(parts[i]) // the pattern admits only digits
		return n
	}
	w := Window{From: clockTime(number(2), number(3)), To: clockTime(number(4), number(5))}
	switch {
	case w.From >= day || w.To > day:
		return Window{}, bad("it must begin before 24:00, and end by then")
	case w.From == w.To:
		return Window{}, bad("it ends when it begins")
	case parts[1] == "" || strings.EqualFold(parts[1], "daily"):
		parts[1] = "Sun-Sat"
	}
	for span := range strings.SplitSeq(parts[1], ",") {
		from, to, isRange := strings.Cut(span, "-")
		if !isRange {
			to = from
		}
		first, last := weekday(from), weekday(to)
		if first < 0 || last < 0 {
			return Window{}, bad(fmt.Sprintf("%.20q is no day, or range of days", strings.TrimSpace(span)))
		}
		for i := range (last-first+7)%7 + 1 {
			w.Days |= 1 << ((first + i) % 7)
		}
	}
	return w, nil
}

// weekday returns the day that begins with the three or more letters, or -1.
func weekday(name string) time.Weekday {
	name = strings.ToLower(strings.TrimSpace(name))
	for d := time.Sunday; d <= time.Saturday; d++ {
		if len(name) >= 3 && strings.HasPrefix(strings.ToLower(d.String()), name) {
			return d
		}
	}
	return -1
}

// HasWindows reports whether any plant takes changes only at certain times.
func (f *Fleet) HasWindows() bool {
	return slices.ContainsFunc(f.Plants, func(p Plant) bool { return len(p.Calendar.Windows) > 0 })
}
