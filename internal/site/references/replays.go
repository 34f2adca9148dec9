package references

import (
	"slices"
	"sync"

	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

// headerSlack is more than the names and shapes of a frame's inputs add to its size.
const headerSlack = 4 << 10

// hasImported reports whether the line has imported the frame's pictures, under any names and shapes. A station may replay
// master images to test itself.
func (lib *Library) hasImported(name string, frame reference.Frame) bool {
	if frame.Opaque() { // their ids tell those apart
		return false
	}
	var alike []plan.Digest
	lib.mu.Lock()
	for _, stored := range lib.catalog.line(name).entries {
		e := &stored.value
		if header := e.Size - int64(frame.Size()); !e.Removed && e.Origin == reference.Imported && header > 0 && header < headerSlack {
			alike = append(alike, e.Image)
		}
	}
	lib.mu.Unlock()
	content := sync.OnceValue(frame.Content)
	return slices.ContainsFunc(alike, func(image plan.Digest) bool { return lib.contentOf(image) == content() })
}

// contentOf reads each image only once. It returns zero for one that is not on the disk.
func (lib *Library) contentOf(image plan.Digest) plan.Digest {
	lib.mu.Lock()
	content, known := lib.contents[image]
	lib.mu.Unlock()
	if known {
		return content
	}
	encoded, _ := lib.readImage(image) // DecodeFrame then fails
	frame, err := reference.DecodeFrame(encoded)
	if err != nil {
		return content
	}
	content = frame.Content()
	lib.mu.Lock()
	defer lib.mu.Unlock()
	lib.contents[image] = content
	return content
}
