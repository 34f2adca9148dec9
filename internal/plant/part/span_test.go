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
