package logs

import (
	"fmt"
	"strings"
	"testing"
)

func TestRecentKeepsTheLatestLinesInBoundedMemory(t *testing.T) {
	for i := range 100_000 {
		remember(fmt.Appendf(nil, "line %d\n", i))
	}
	remember([]byte(strings.Repeat("x", 2*maxRecent)))
	lines := Recent()
	if size := len(strings.Join(lines, "")); size > maxRecent || size < maxRecent-20 {
		t.Errorf("it keeps %d bytes", size)
	}
	if end := lines[len(lines)-2:]; end[0] != "line 99999" || !strings.HasSuffix(end[1], "x…") {
		t.Errorf("it ends with %.40q", end)
	}
}
