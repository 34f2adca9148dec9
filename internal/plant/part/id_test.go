package part

import "testing"

func TestAnIDIsComparedWithoutWhatSurroundsIt(t *testing.T) {
	for sent, want := range map[string]string{
		"AX-1":                         "AX-1",
		"  AX-1     ":                  "AX-1",
		"\x02AX-1\r\n\x03":             "AX-1",
		"AX-1\x00\x00":                 "AX-1",
		"\ufeffAX 1\u00a0":             "AX 1",
		"10LOT7\x1d21000123":           "10LOT7\x1d21000123",
		"[)>\x1e06\x1dS000124\x1e\x04": "[)>\x1e06\x1dS000124",
		"00123":                        "00123",
		" \r":                          "",
	} {
		if got := NormalID(sent); got != want {
			t.Errorf("%q became %q, not %q", sent, got, want)
		}
	}
}
