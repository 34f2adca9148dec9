package fleet

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func calendar(fields string) (Calendar, error) {
	file, err := Parse("fleet.yaml", []byte("plants: [{id: p01, lines: [{id: l01, nodes: 1}], "+fields+"}]"))
	if err != nil {
		return Calendar{}, err
	}
	return file.Plants[0].Calendar, nil
}

func TestWindowsFollowThePlantsClocks(t *testing.T) {
	// Berlin goes from 02:00 to 03:00 on Sunday 2027-03-28, and from 03:00 to 02:00 on Sunday 2027-10-31.
	for name, c := range map[string]struct{ window, from, opens string }{
		"before":                     {"Sat 02:00-06:00", "2027-01-05T12:00:00Z", "2027-01-09T02:00:00+01:00"},
		"as it opens":                {"Sat 02:00-06:00", "2027-01-09T01:00:00Z", "2027-01-09T02:00:00+01:00"},
		"as it closes":               {"Sat 02:00-06:00", "2027-01-09T05:00:00Z", "2027-01-16T02:00:00+01:00"},
		"past midnight":              {"Mon-Fri 22:00-06:00", "2027-01-09T04:00:00Z", "2027-01-09T05:00:00+01:00"},
		"not from the day before":    {"Mon-Fri 22:00-06:00", "2027-01-11T04:00:00Z", "2027-01-11T22:00:00+01:00"},
		"past the end of the week":   {"saturday 22:00 – 6:00", "2027-01-10T04:00:00Z", "2027-01-10T05:00:00+01:00"},
		"days past it":               {"Fri-Mon 10:00-11:00", "2027-01-09T12:00:00Z", "2027-01-10T10:00:00+01:00"},
		"until midnight":             {"22:00-00:00", "2027-01-05T23:00:00Z", "2027-01-06T22:00:00+01:00"},
		"a whole day":                {"Sat, Sun 00:00-24:00", "2027-01-10T22:59:00Z", "2027-01-10T23:59:00+01:00"},
		"summer time begins between": {"Mon 06:00-07:00", "2027-03-26T12:00:00Z", "2027-03-29T06:00:00+02:00"},
		"its start is skipped":       {"Sun 02:30-04:00", "2027-03-27T12:00:00Z", "2027-03-28T03:00:00+02:00"},
		"all of it is skipped":       {"Sun 02:00-03:00", "2027-03-27T12:00:00Z", "2027-04-04T02:00:00+02:00"},
		"the first of two":           {"Sun 02:15-02:45", "2027-10-30T12:00:00Z", "2027-10-31T02:15:00+02:00"},
		"the second of two":          {"Sun 02:15-02:45", "2027-10-31T00:50:00Z", "2027-10-31T02:15:00+01:00"},
	} {
		plant, err := calendar(`time_zone: Europe/Berlin, windows: ["` + c.window + `"]`)
		from, _ := time.Parse(time.RFC3339, c.from)
		if got := plant.Opens(from).Format(time.RFC3339); err != nil || got != c.opens {
			t.Errorf("%s: %s from %s opens at %s, not %s (%v)", name, c.window, c.from, got, c.opens, err)
		}
	}
}

func TestOpensAgreesWithLookingAtTheClockEachQuarterHour(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const quarter = 15 * time.Minute
	for range 3000 {
		w := Window{Days: 1 << random.IntN(7), From: quarter * time.Duration(random.IntN(16)), To: quarter * time.Duration(random.IntN(16))}
		if w.From == w.To {
			continue
		}
		c := Calendar{Windows: []Window{w}, Zone: []string{"America/Santiago", "Australia/Lord_Howe", "Asia/Kathmandu", "America/Detroit"}[random.IntN(4)]}
		from := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(quarter * time.Duration(random.IntN(365*96)))
		want := c.In(from)
		for ; ; want = want.Add(quarter) {
			now, today, yesterday := clockTime(want.Hour(), want.Minute()), w.Days == 1<<want.Weekday(), w.Days == 1<<((want.Weekday()+6)%7)
			if today && now >= w.From && (now < w.To || w.To < w.From) || yesterday && w.To < w.From && now < w.To {
				break
			}
		}
		if got := c.Opens(from); !got.Equal(want) {
			t.Fatalf("%s from %s opens at %s, not %s", c, from, got, want)
		}
	}
}

func TestMistakesInWindowsAreNamed(t *testing.T) {
	for fields, want := range map[string]string{
		`windows: ["Sat 02:00-06:00"]`:                   "give its time_zone",
		`time_zone: Berlin`:                              "not a time zone",
		`time_zone: Local`:                               "not a time zone",
		`time_zone: UTC, windows: []`:                    "list 1 to",
		`time_zone: UTC, windows: [Sat,Sun 02:00-06:00]`: "with the quotes",
		`time_zone: UTC, windows: ["Sa 02:00-06:00"]`:    "no day",
		`time_zone: UTC, windows: ["Sat 02:00-02:00"]`:   "ends when it begins",
		`time_zone: UTC, windows: ["Sat 22:00-26:00"]`:   "end by then",
		`time_zone: UTC, windows: ["Sat 10pm-6am"]`:      "two times of day",
	} {
		if _, err := calendar(fields); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", fields, err)
		}
	}
}
