package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/lab"
	"kestrel/internal/modelstore"
)

// registryLogin is an htpasswd entry for ci, with registryPassword.
const (
	registryLogin    = `ci:$2b$04$abcdefghijklmnopqrstuuobFaEJANklW4I6zZpcLRbXjrME4Qa2m`
	registryPassword = "test-password"
)

// startRegistry runs a registry that asks for a password, and returns its address.
func (r *rig) startRegistry() string {
	r.t.Helper()
	_, noServer := exec.LookPath("docker-registry")
	_, noClient := exec.LookPath("oras")
	needs(r.t, "docker-registry and oras", errors.Join(noServer, noClient), "run .ci/install-registry DIR, and put DIR on PATH")
	addr := r.freeAddress()
	settings := fmt.Sprintf("version: 0.1\nstorage: {filesystem: {rootdirectory: %q}}\nhttp: {addr: %q}\nauth: {htpasswd: {realm: test, path: %q}}\n",
		r.t.TempDir(), addr, r.file("htpasswd", registryLogin+"\n"))
	r.keepRunning(exec.CommandContext(r.t.Context(), "docker-registry", "serve", r.file("registry.yaml", settings)))
	r.awaitListening(addr)
	return addr
}

// awaitListening allows for a Python server that starts on a busy machine.
func (r *rig) awaitListening(addr string) {
	r.t.Helper()
	must(r.t, lab.Await(r.t.Context(), 5*patience, func(context.Context) error {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			return err
		}
		return conn.Close()
	}))
}

func (r *rig) shownModel(version string) (m api.Model) {
	r.t.Helper()
	must(r.t, json.Unmarshal([]byte(r.run("model", "show", version, "-o", "json").stdout), &m))
	return m
}

func TestAModelComesFromARegistryWithItsMetadataAndCanBeFetchedAgain(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	addr, logins := r.startRegistry(), t.TempDir()
	run := func(cmd *exec.Cmd, dir string) (string, error) {
		cmd.Dir, cmd.Env = dir, append(cmd.Environ(), "DOCKER_CONFIG="+logins)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	oras := func(dir string, args ...string) {
		t.Helper()
		if out, err := run(exec.Command("oras", append(args, "--plain-http")...), dir); err != nil {
			t.Fatalf("oras %s: %v\n%s", args, err, out)
		}
	}
	publish := func(want int, words string, args ...string) {
		t.Helper()
		cmd := r.Command(t.Context(), append([]string{"model", "publish"}, args...)...)
		if out, _ := run(cmd, ""); cmd.ProcessState.ExitCode() != want || !strings.Contains(out, words) {
			t.Fatalf("publish %s: %s, want status %d and %q:\n%s", args, cmd.ProcessState, want, words, out)
		}
	}
	dir := r.model("v2", goodModel, smallModel)
	original, err := modelstore.Scan(dir)
	must(t, err)
	entries, err := os.ReadDir(dir)
	must(t, err)
	pushFiles := []string{"push", addr + "/cracks:files", "--annotation", "run=4711", "--annotation", "owner=vision"}
	for _, entry := range entries {
		pushFiles = append(pushFiles, entry.Name())
	}

	publish(1, "credential", "oci://"+addr+"/cracks:files", "--version", "v2")
	oras("", "login", addr, "--username", "ci", "--password", registryPassword)
	oras(dir, pushFiles...)
	oras(filepath.Dir(dir), "push", addr+"/cracks:folder", "v2")
	oras(dir, "push", addr+"/cracks:empty")
	publish(1, "not found", "oci://"+addr+"/cracks:absent", "--version", "v2")
	publish(2, "HOST/NAME:TAG", "oci://"+addr+"/cracks", "--version", "v2")
	publish(2, "oras push", "oci://"+addr+"/cracks:empty", "--version", "v2")
	publish(2, "KEY=VALUE", dir, "--version", "v2", "--meta", "run")
	publish(2, "may have", dir, "--version", "v2", "--meta", "notes="+strings.Repeat("x", 20_000))
	publish(0, "published v2", "oci://"+addr+"/cracks:files", "--version", "v2", "--meta", "owner=dana, =x")
	publish(0, "keeps the metadata", "oci://"+addr+"/cracks:folder", "--version", "v2")

	m := r.shownModel("v2")
	if m.Digest != original.Model.Digest || m.Metadata["run"] != "4711" || m.Metadata["owner"] != "dana, =x" {
		t.Errorf("HQ shows %+v", m)
	}
	if out := r.run("model", "show", "v2").stdout; !strings.Contains(out, "oci://"+addr+"/cracks@sha256:") {
		t.Errorf("the source is not shown:\n%s", out)
	}
	publish(0, "already published", m.Metadata["source"], "--version", "v2")
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("*", "v2")

	copied := filepath.Join(t.TempDir(), "v2")
	r.run("model", "get", "v2", copied)
	if again, err := modelstore.Scan(copied); err != nil || again.Model.Digest != original.Model.Digest {
		t.Errorf("model get gave other files: %v", err)
	}
	r.exits(2, "model", "get", "v2", copied)
	r.exits(2, "model", "get", "v9", copied+"-absent")
}

// It runs the example of docs/api.md.
func TestTheDocumentedUploadPublishesWithTarAndCurl(t *testing.T) {
	_, err := exec.LookPath("curl")
	needs(t, "curl", err, "apt-get install curl")
	r := up(t, setup{fleet: onePlant})
	manual, err := os.ReadFile("../docs/api.md")
	must(t, err)
	_, section, _ := strings.Cut(string(manual), "## Publishing")
	_, example, _ := strings.Cut(section, "```sh\n")
	example, _, _ = strings.Cut(example, "```")
	operator, err := config.LoadOperator(r.OperatorConfig())
	must(t, err)
	dir := r.model("v2", goodModel, smallModel)

	// On a busy machine, the zeros that tar adds after the archive's end mark can come late.
	const slowTar = `tar() { command tar "$@"; for _ in 1 2 3 4; do sleep 0.5; head -c 512 /dev/zero; done; }; `
	shell := exec.Command("bash", "-euo", "pipefail", "-c", slowTar+example)
	shell.Env = append(os.Environ(), "HQ="+operator.Replicas[0], "CA="+r.CA(), "TOKEN="+r.token("ci", "publisher"), "MODEL="+dir)
	if out, err := shell.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	original, err := modelstore.Scan(dir)
	must(t, err)
	if m := r.shownModel("v2"); m.Digest != original.Model.Digest || m.Metadata["run"] != "4711" || m.By != "ci" {
		t.Errorf("HQ shows %+v", m)
	}
}

func TestModelGetSyncsItsFilesBeforeTheyGetTheirName(t *testing.T) {
	strace, err := exec.LookPath("strace")
	needs(t, "strace", err, "apt-get install strace")
	r := up(t, setup{fleet: onePlant})
	desk, log := t.TempDir(), filepath.Join(t.TempDir(), "calls")
	get := r.Command(t.Context(), "model", "get", "v1", desk+"/kept")
	get.Path, get.Args = strace, append([]string{strace, "-f", "-qq", "-y", "-o", log, "-e", "trace=fsync,/rename"}, get.Args...)
	must(t, onnxExplain(get.CombinedOutput()))
	before, after, _ := strings.Cut(string(contentsOf(t, log)), desk+`/kept"`)
	if !strings.Contains(before, "/model.json>") || !strings.Contains(after, desk+">") {
		t.Errorf("before the rename:\n%s\nafter it:\n%s", before, after)
	}
}
