package ui

import (
	"testing"
	"time"
)

func TestOwnSentencesAreShownInTheServersZone(t *testing.T) {
	defer func(zone *time.Location) { time.Local = zone }(time.Local)
	time.Local = time.FixedZone("IST", 19800)
	const want = "n1 from 2 Mar 2030, 04:30:00 IST until 2 Mar 2030, 05:30:01 IST: 2030-13-01T00:00:00Z"
	if got := inZone("n1 from 2030-03-01T23:00:00.250Z until 2030-03-02T00:00:01Z: 2030-13-01T00:00:00Z"); got != want {
		t.Errorf("got %q", got)
	}
	if z := currentZone(); z.Offset != 19800 || z.Name[len(z.Name)-11:] != "(UTC+05:30)" {
		t.Errorf("the zone is %+v", z)
	}
}
