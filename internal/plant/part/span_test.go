package part

import (
	"testing"
	"time"
	_ "time/tzdata"
)

func TestALocalTimeCoversEveryInstantThatItCouldMean(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string][2]string{
		"2027-10-30 02:30":       {"10-30 00:30:00", "10-30 00:30:59"},
		"2027-10-31 02:30":       {"10-31 00:30:00", "10-31 01:30:59"},
		"2027-10-31 03:00:00":    {"10-31 02:00:00", "10-31 02:00:00"},
		"2027-10-31T02:30+02:00": {"10-31 00:30:00", "10-31 00:30:59"},
		"2027-10-31":             {"10-30 22:00:00", "10-31 22:59:59"},
		"2027-03-28 02:30":       {"03-28 00:30:00", "03-28 01:30:59"},
		"2027-03-28":             {"03-27 23:00:00", "03-28 21:59:59"},
	} {
		first, last, err := parseSpan("--from", text, berlin)
		if got := [2]string{first.UTC().Format("01-02 15:04:05"), last.UTC().Format("01-02 15:04:05")}; got != want || err != nil {
			t.Errorf("%s is %v in UTC, want %v; %v", text, got, want, err)
		}
	}
}

// Go takes UTC for the local zone if it cannot load the one that TZ names, as with a POSIX rule.
func TestALocalTimeIsRefusedInAZoneThatIsNotKnown(t *testing.T) {
	local := time.Local
	defer func() { time.Local = local }()
	time.Local = time.UTC
	for tz, known := range map[string]bool{"CET-1CEST,M3.5.0,M10.5.0/3": false, "Europe/Berlim": false, "UTC": true, "UTC0": true, "": true} {
		t.Setenv("TZ", tz)
		if _, _, err := ParseRange("from", "2026-03-02 06:00", "to", ""); known != (err == nil) {
			t.Errorf("TZ=%s: a local time gives %v", tz, err)
		}
		if _, _, err := ParseRange("from", "2026-03-02T06:00+01:00", "to", ""); err != nil {
			t.Errorf("TZ=%s: a time with its zone gives %v", tz, err)
		}
	}
}
