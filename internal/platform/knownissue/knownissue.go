// Package knownissue marks a test as expected to fail, because it shows a bug in docs/known-issues.md.
package knownissue

import "fmt"

// T is the part of a test that Expect uses.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
	Skipf(format string, args ...any)
}

// Expect ends a test that shows an open bug. It is given whether the product did the right thing, and what was seen.
// The test is skipped while the bug shows, and fails once it does not. Whatever fails before the call fails as usual.
func Expect(t T, right bool, format string, args ...any) {
	t.Helper()
	seen := fmt.Sprintf(format, args...)
	if right {
		t.Fatalf("the known issue did not show (%s): if it is fixed, assert that here, and delete its line in docs/known-issues.md", seen)
		return
	}
	t.Skipf("known issue: %s", seen)
}
