package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"kestrel/internal/api"
)

// startMLflow runs a server with the models of mlflow_models.py, and returns its address.
func (r *rig) startMLflow(flags ...string) string {
	r.t.Helper()
	cache, _ := os.UserCacheDir()
	bin := filepath.Join(cache, "kestrel", "mlflow", "bin")
	_, err := os.Stat(filepath.Join(bin, "mlflow"))
	needs(r.t, "MLflow", err, "run .ci/install-mlflow")
	addr, dir := r.freeAddress(), r.t.TempDir()
	host, port, _ := net.SplitHostPort(addr)
	// Left to itself, MLflow reports its use to its makers, and starts a worker for each kind of job.
	env := append(os.Environ(), "MLFLOW_DISABLE_TELEMETRY=true", "MLFLOW_SERVER_ENABLE_JOB_EXECUTION=false", "OPENBLAS_NUM_THREADS=1", "TMPDIR="+dir)
	server := exec.CommandContext(r.t.Context(), filepath.Join(bin, "mlflow"), "server", "--host", host, "--port", port, "--workers", "1", "--backend-store-uri", "sqlite:///mlflow.db")
	server.Args = append(server.Args, flags...)
	server.Dir, server.Env, server.SysProcAttr = dir, env, &syscall.SysProcAttr{Setpgid: true}
	server.Cancel = func() error { return syscall.Kill(-server.Process.Pid, syscall.SIGKILL) }
	r.keepRunning(server)
	client := exec.CommandContext(r.t.Context(), filepath.Join(bin, "python"), "mlflow_models.py", onnxExample)
	client.Env = append(env, "MLFLOW_TRACKING_URI=http://"+addr, "MLFLOW_REGISTRY_URI=http://"+addr)
	r.awaitListening(addr)
	if out, err := client.CombinedOutput(); err != nil {
		r.t.Fatalf("%v\n%s", err, out)
	}
	return addr
}

func TestAModelComesFromMLflowAndServes(t *testing.T) {
	needsONNX(t)
	r := up(t, setup{fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 1}]}\n", model: onnxExample + "v1"})
	addr := r.startMLflow()
	server := ""
	publish := func(want int, args ...string) output {
		t.Helper()
		cmd := r.Command(t.Context(), append([]string{"model", "publish"}, args...)...)
		cmd.Env = append(cmd.Environ(), "MLFLOW_REGISTRY_URI=", "MLFLOW_TRACKING_URI="+server)
		return runCommand(t, cmd, want)
	}
	publish(2, "models:/plate cracks/1", "--version", "v2").says("set MLFLOW_TRACKING_URI")
	server = "http://ci:secret@" + addr
	publish(2, "models:/plate cracks/Production", "--version", "v2").says("NAME@ALIAS")
	publish(2, "models:/plate cracks@Latest", "--version", "v2").says("other than latest")
	publish(1, "models:/plate cracks/9", "--version", "v2").says("not found")
	publish(1, "models:/plate cracks@absent", "--version", "v2").says("not found")
	publish(2, "models:/pickled/1", "--version", "v2").says("lacks the ONNX flavor")
	publish(2, "models:/plate cracks/2", "--version", "v3").says("--model-json")
	publish(2, onnxExample+"v3", "--version", "v3", "--model-json", onnxExample+"v3/model.json").says("only for a model from MLflow")
	publish(0, "models:/plate cracks/2", "--version", "v3", "--model-json", onnxExample+"v3/model.json").says("published v3")
	publish(0, "models:/plate cracks@champion", "--version", "v2").says("published v2")

	notes := r.shownModel("v2").Metadata
	if notes["source"] != "models:/plate cracks/1" || notes["mlflow.server"] != "http://"+addr || notes["mlflow.alias"] != "champion" || notes["mlflow.run"] == "" {
		t.Errorf("HQ keeps %v", notes)
	}
	publish(0, notes["source"], "--version", "v2").says("already published")
	r.start("v2", atOnce+neverPassingGate)
	r.awaitNode("p01/l01/n1", func(n api.NodeDetail) bool { return n.Version == "v2" })
}

func TestAModelComesFromAnMLflowWithAStaticPrefix(t *testing.T) {
	r := up(t, setup{fleet: onnxOneNode})
	addr := r.startMLflow("--static-prefix", "/mlflow")
	publish := func(want int, prefix, model string) output {
		t.Helper()
		cmd := r.Command(t.Context(), "model", "publish", "models:/plate cracks"+model, "--version", "v2")
		cmd.Env = append(cmd.Environ(), "MLFLOW_REGISTRY_URI=http://"+addr+prefix)
		return runCommand(t, cmd, want)
	}
	publish(1, "", "/1").says("--static-prefix")
	publish(1, "/mlflow", "/9").says("not found")
	publish(0, "/mlflow", "@champion").says("published v2")
	publish(0, "/mlflow", "/1").says("already published")
}
