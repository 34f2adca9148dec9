package e2e

import (
	"os"
	"testing"
)

// needs skips the test if err shows that an outside program is missing, and says how to get it. In CI, which installs
// them all, it fails the test instead.
func needs(t testing.TB, what string, err error, howToGet string) {
	t.Helper()
	if err == nil {
		return
	}
	stop := t.Skipf
	if os.Getenv("CI") == "true" {
		stop = t.Fatalf
	}
	stop("this test needs %s (%v); to get it: %s", what, err, howToGet)
}
