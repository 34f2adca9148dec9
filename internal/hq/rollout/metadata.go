package rollout

import (
	"maps"
	"slices"

	"kestrel/internal/api"
)

// Every version's metadata is kept for ever.
const (
	maxMetadataKeys  = 64
	maxMetadataKey   = 128
	maxMetadataBytes = 16 << 10
)

func checkMetadata(metadata map[string]string) error {
	if len(metadata) > maxMetadataKeys {
		return BadInput("the metadata has %d keys, and may have %d", len(metadata), maxMetadataKeys)
	}
	size := 0
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		if key == "" || len(key) > maxMetadataKey {
			return BadInput("the metadata's key %.40q must have 1 to %d bytes", key, maxMetadataKey)
		}
		size += len(key) + len(metadata[key])
	}
	if size > maxMetadataBytes {
		return BadInput("the metadata has %d bytes, and may have %d: link to what is longer", size, maxMetadataBytes)
	}
	return nil
}

// MetadataPairs returns each as KEY=VALUE.
func MetadataPairs(metadata map[string]string) (pairs []string) {
	for key, value := range metadata {
		pairs = append(pairs, key+"="+value)
	}
	return pairs
}

// HasMetadata reports whether the version was published with all of the metadata, and that is not empty.
func HasMetadata(m *api.ModelRecord, metadata map[string]string) bool {
	for key, want := range metadata {
		if value, has := m.Metadata[key]; !has || value != want {
			return false
		}
	}
	return len(metadata) > 0
}
