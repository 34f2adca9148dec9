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
		args = append(args, "kestrel/"+p)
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
	forbid(t, goList(t, "Deps", "internal/hq/..."), "HQ must know nothing of single parts",
		"kestrel/internal/plant", "kestrel/oip", "kestrel/station")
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
		forbid(t, goList(t, "Deps", "internal/"+role+"/..."), role+" is a role", forbidden...)
	}
}

func TestRulesDoNoIO(t *testing.T) {
	for _, rules := range []string{"account", "plant/linewatch", "plan/fence", "plan/preview", "node/swap", "site/otheragents", "site/relay", "site/scoring", "site/ledger/coverage", "site/ledger/join", "site/ledger/told", "gate", "hq/catchup", "hq/past", "hq/quality", "hq/rollout", "hq/trust", "hq/tracker"} {
		parsesOnly := func(path string) bool { return path == "net/netip" || path == "net/url" }
		forbid(t, slices.DeleteFunc(goList(t, "Imports", "internal/"+rules), parsesOnly), rules+" holds rules",
			"os", "net", "log", "crypto/rand", "kestrel/internal/platform/clock", "kestrel/internal/rpc", "kestrel/internal/modelstore")
	}
}

func TestSharedPackagesImportNoRole(t *testing.T) {
	for _, shared := range []string{"account", "api", "fleet", "gate", "health", "modelstore", "pki", "plan", "plant", "rpc", "ui"} {
		forbid(t, goList(t, "Deps", "internal/"+shared+"/..."), shared+" is shared",
			"kestrel/internal/hq", "kestrel/internal/site", "kestrel/internal/node", "kestrel/internal/cli", "kestrel/internal/lab")
	}
}

func TestPlatformKnowsNothingOfTheProduct(t *testing.T) {
	own := func(path string) bool { return strings.HasPrefix(path, "kestrel/internal/platform/") }
	forbid(t, slices.DeleteFunc(goList(t, "Deps", "internal/platform/..."), own), "platform is the lowest layer", "kestrel")
}

func TestPublicPackagesAndTheExampleCameraNeedNothingInternal(t *testing.T) {
	forbid(t, goList(t, "Imports", "oip", "station", "runner", "examples/onnx/camera"), "other programs start from this code", "kestrel/internal")
}

func TestTheShippedProgramsLinkNoTestingPackage(t *testing.T) {
	forbid(t, goList(t, "Deps", "cmd/..."), "these programs are shipped", "testing", "kestrel/internal/lab/virtual")
}
