package traffic

import (
	"fmt"
	"os"
	"path/filepath"
)

// ReferencePrefix is for the names of references that a check is to look for, as it does for part ids.
const ReferencePrefix = "kestrel-lab-master"

// referenceSize is the bytes of one reference image for simulated models.
const referenceSize = 200

// WriteReferences writes master images for simulated models into dir. A simulated model's verdict follows from a
// file's name, so the same prefix gives the same test.
func WriteReferences(dir, prefix string, count int, defective bool) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	kind := byte('G')
	if defective {
		kind = 'D'
	}
	for i := range count {
		name := fmt.Sprintf("%s-%c%05d.img", prefix, kind, i+1)
		if err := os.WriteFile(filepath.Join(dir, name), image(kind, referenceSize).Data, 0o644); err != nil {
			return err
		}
	}
	return nil
}
