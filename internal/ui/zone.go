package ui

import (
	"cmp"
	"os"
	"regexp"
	"strings"
	"sync"
	"time"
)

// A page gives every time in the server's zone, which the footer names, since the reader may be in another.

// When writes a time. Its abbreviation tells summer time from winter time.
func When(t time.Time) string { return t.Local().Format("2 Jan 2006, 15:04:05 MST") }

var utcStamp = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z`) })

// inZone rewrites the times in one of kestrel's own sentences, which are in UTC for the sake of logs and files.
func inZone(text string) string {
	return utcStamp().ReplaceAllStringFunc(text, func(stamp string) string {
		t, err := time.Parse(time.RFC3339, stamp)
		if err != nil {
			return stamp
		}
		return When(t)
	})
}

// zone is the server's time zone as it is now.
type zone struct {
	// Name is such as "Europe/Berlin (UTC+01:00)", and Short such as "CET".
	Name, Short string
	// Offset is in seconds.
	Offset int
}

// zoneName is the name that the system gives its zone, which Go calls only "Local".
var zoneName = sync.OnceValue(func() string {
	name, set := os.LookupEnv("TZ")
	if !set {
		name, _ = os.Readlink("/etc/localtime")
	}
	if _, inDatabase, found := strings.Cut(name, "zoneinfo/"); found {
		name = inDatabase
	}
	if _, err := time.LoadLocation(name); err != nil {
		return ""
	}
	return name
})

func currentZone() zone {
	now := time.Now()
	var z zone
	z.Short, z.Offset = now.Zone()
	z.Name = cmp.Or(zoneName(), z.Short) + now.Format(" (UTC-07:00)")
	if z.Short == "UTC" {
		z.Name = "UTC"
	}
	return z
}
