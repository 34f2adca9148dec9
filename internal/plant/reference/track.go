package reference

import (
	"strings"

	"kestrel/internal/fleet"
)

// Each model of a line has references of its own. Wherever these calls take or give a line, they name such a track.

// trackMark is in no name of a line or a model, and may be in that of a folder.
const trackMark = "@"

// TrackName returns a name like "l01@shaft-top", or the line's alone for the default model.
func TrackName(line string, model fleet.ModelName) string {
	if model == "" {
		return line
	}
	return FullTrackName(line, model)
}

// FullTrackName names the default model too.
func FullTrackName(line string, model fleet.ModelName) string {
	return line + trackMark + model.String()
}

// NamesModel reports whether the name has more than a line's.
func NamesModel(name string) bool { return strings.Contains(name, trackMark) }

// SplitTrack undoes TrackName. It does not check the names.
func SplitTrack(name string) (line string, model fleet.ModelName) {
	line, text, _ := strings.Cut(name, trackMark)
	if strings.EqualFold(text, model.String()) {
		return line, ""
	}
	return line, fleet.ModelName(text)
}
