package hq

import (
	"strings"
	"testing"
)

func TestAClusterIsNotFoundedWithOneAddressTwice(t *testing.T) {
	if _, err := Init(t.TempDir(), []string{"hq1:7400", "hq2:7400", "hq1:7400"}); err == nil || !strings.Contains(err.Error(), "hq1:7400 is listed twice") {
		t.Errorf("got %v", err)
	}
}
