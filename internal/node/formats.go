package node

import (
	"errors"
	"path/filepath"

	"kestrel/internal/node/images"
	"kestrel/internal/platform/durable"
)

const marksFile = "reference-marks.json"

// checkFormats covers the files that the node reads only later, or can do without.
func checkFormats(data, identity string) error {
	return errors.Join(images.CheckMarks(filepath.Join(data, marksFile)), durable.RefuseNewer(filepath.Join(identity, scoresFile), scoresFormat),
		durable.RefuseNewer(filepath.Join(identity, ownScoresFile), ownScoresFormat))
}
