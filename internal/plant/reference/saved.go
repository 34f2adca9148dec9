package reference

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/plan"
)

// The name of a live part's saved file says how the part was chosen, or an import would take it for a master image. Unlike
// a list beside the files, a name reaches the agent from any folder and by any client.

// savedName is the part's id, its NameTag, and the ending of the file.
var savedName = regexp.MustCompile(`([^/]+)~caught=([\w.-]{0,100})~missed=([\w.-]{0,100})~at=(\d{1,14})~fr=(\d{1,9})(?:~by=([\w.-]{1,100})~)?(\.\w+)?$`)

// NameTag returns what follows the id in the names of the reference's saved files. It is empty for a master image.
func (l Listed) NameTag() string {
	if !l.Live() {
		return ""
	}
	tag := fmt.Sprintf("~caught=%s~missed=%s~at=%d~fr=%d", l.CaughtBy, l.MissedBy, l.Time.UnixMilli(), l.FalseRejects)
	if l.JudgedBy != "" && l.JudgedBy != l.CaughtBy {
		tag += "~by=" + string(l.JudgedBy) + "~"
	}
	return tag
}

// ParseSavedName returns the id and the NameTag's facts, if the name has one.
func ParseSavedName(name string) (l Listed, ok bool) {
	m := savedName.FindStringSubmatch(name)
	if m == nil {
		return Listed{}, false
	}
	judged, _ := strconv.ParseInt(m[4], 10, 64) // the pattern bounds both numbers
	l.FalseRejects, _ = strconv.ParseInt(m[5], 10, 64)
	l.ID, l.CaughtBy, l.MissedBy, l.Time = m[1], plan.Version(m[2]), plan.Version(m[3]), time.UnixMilli(judged).UTC()
	l.JudgedBy = plan.Version(m[6])
	return l, l.Live()
}

// SafeName makes a name that any file system takes, and that is neither hidden nor a path.
func SafeName(id string) string {
	const longest = 100
	name := strings.Map(func(r rune) rune {
		if r < ' ' || strings.ContainsRune(`/\:*?"<>|`, r) {
			return '_'
		}
		return r
	}, strings.ToValidUTF8(id[max(0, len(id)-longest):], ""))
	if strings.HasPrefix(name, ".") {
		return "_" + name
	}
	return name
}
