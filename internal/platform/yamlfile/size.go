package yamlfile

import "strings"

// Bytes reads a size such as 500MB or 2 GiB.
func (v Value) Bytes(absent int64) int64 {
	return scalar(v, absent, "a size such as 2GiB, from 1MB to 100TB", func(text string) (int64, bool) {
		n, ok := quantity(text, sizeUnit)
		return n, ok && 1e6 <= n && n <= 100e12
	})
}

func sizeUnit(name string) int64 {
	units := map[string]int64{"mb": 1e6, "gb": 1e9, "tb": 1e12, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40}
	return units[strings.ToLower(name)]
}
