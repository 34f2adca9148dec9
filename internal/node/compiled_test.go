package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAFallbackIsSlowWhileItWouldHaveToBeCompiled(t *testing.T) {
	const compiling = 4 * time.Minute
	host := newRunnerHost(t)
	fallback, serving := compiled(t.TempDir()), compiled(t.TempDir())
	load := func(c compiled, took time.Duration) {
		compiles := c.mustCompile()
		if os.MkdirAll(c.cache(), 0o700) != nil || os.WriteFile(filepath.Join(c.cache(), "engine"), nil, 0o600) != nil {
			t.Fatal("cannot write the cache")
		}
		c.note(took, host.model().Runner(), compiles)
	}
	takes := func(when string, want time.Duration) {
		t.Helper()
		if got := fallback.nextLoad(serving); got != want {
			t.Errorf("%s, its load is expected to take %s, want %s", when, got, want)
		}
	}
	load(serving, compiling+time.Second)
	takes("before its first load", compiling+time.Second)
	load(fallback, compiling)
	takes("once it is compiled", 0)
	load(fallback, 2*time.Second)
	takes("after a load from the cache", 2*time.Second)
	host.install(2, rightScore)
	takes("under a new library", compiling)
	load(fallback, compiling)
	takes("once it is compiled again", 0)
	if err := os.RemoveAll(fallback.cache()); err != nil {
		t.Fatal(err)
	}
	takes("without its cache", compiling)
}
