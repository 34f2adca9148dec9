package rollout

import (
	"maps"
	"slices"
)

// Every version's metadata stays in the state for ever.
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
