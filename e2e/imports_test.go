package e2e

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// goList returns the packages that go list prints for one of its fields, such as Deps or Imports.
func goList(t *testing.T, field string, patterns ...string) []string {
	t.Helper()
	args := []string{"list", "-f", `{{join .` + field + ` "\n"}}`}
	for _, p := range patterns {
		args = append(args, "kestrel/internal/"+p)
	}
	out, err := exec.Command("go", args...).Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("go %v: %v", args, err)
	}
	return strings.Fields(string(out))
}

func forbid(t *testing.T, imports []string, why string, forbidden ...string) {
	t.Helper()
	for _, path := range imports {
		if slices.ContainsFunc(forbidden, func(f string) bool { return path == f || strings.HasPrefix(path, f+"/") }) {
			t.Errorf("%s, but imports %s", why, path)
		}
	}
}

func TestHQCannotImportPerPartCode(t *testing.T) {
	forbid(t, goList(t, "Deps", "hq/..."), "HQ must know nothing of single parts",
		"kestrel/internal/part", "kestrel/internal/node/journal", "kestrel/internal/site", "kestrel/oip", "kestrel/station")
}

func TestRolesImportNeitherEachOtherNorTheLab(t *testing.T) {
	roles := []string{"hq", "site", "node"}
	for _, role := range roles {
		forbidden := []string{"kestrel/internal/lab", "kestrel/internal/cli"}
		for _, other := range roles {
			if other != role {
				forbidden = append(forbidden, "kestrel/internal/"+other)
			}
		}
		forbid(t, goList(t, "Deps", role+"/..."), role+" is a role", forbidden...)
	}
}

func TestRulesDoNoIO(t *testing.T) {
	for _, rules := range []string{"fence", "swap", "relay", "gate", "rollout", "status"} {
		parsesOnly := func(path string) bool { return path == "net/netip" || path == "net/url" }
		forbid(t, slices.DeleteFunc(goList(t, "Imports", rules), parsesOnly), rules+" holds rules",
			"os", "net", "log", "crypto/rand", "kestrel/internal/clock", "kestrel/internal/wire", "kestrel/internal/store")
	}
}
