package host

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"
)

func TestANameIsStillFoundAfterARestartWithoutItsNameServer(t *testing.T) {
	path := filepath.Join(t.TempDir(), "names")
	restart := func(lookup func(context.Context, string) ([]string, error)) ([]string, error) {
		n, err := loadNames(path)
		if err != nil {
			t.Fatal(err)
		}
		n.lookup = lookup
		return n.resolve(t.Context(), "agent.plant.example:7443")
	}
	refuses := func(context.Context, string) ([]string, error) { return nil, errors.New("server failure") }
	hangs := func(context.Context, string) ([]string, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	}
	if got, err := restart(refuses); err == nil {
		t.Fatalf("a name that was never resolved gives %v", got)
	}
	if _, err := restart(func(context.Context, string) ([]string, error) { return []string{"192.0.2.7"}, nil }); err != nil {
		t.Fatal(err)
	}
	for name, lookup := range map[string]func(context.Context, string) ([]string, error){"refuses": refuses, "hangs": hangs} {
		if got, err := restart(lookup); err != nil || !slices.Equal(got, []string{"192.0.2.7:7443"}) {
			t.Errorf("with a name server that %s: %v, %v", name, got, err)
		}
	}
}
