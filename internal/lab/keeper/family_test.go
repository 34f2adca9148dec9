package keeper

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

const startsPrograms = "KEEPER_TEST_STARTS_PROGRAMS"

func TestMain(m *testing.M) {
	for os.Getenv(startsPrograms) != "" {
		_ = exec.Command("true").Run()
	}
	m.Run()
}

func TestAProcessThatIsStartingAProgramCanBePaused(t *testing.T) {
	f := newFamily([]Program{{Name: "node", Args: os.Args[:1], Env: []string{startsPrograms + "=1"}, Log: filepath.Join(t.TempDir(), "log")}})
	defer f.watch()()
	order := func(action Action, want State) {
		if err := f.Do(t.Context(), Order{Action: action, Names: []string{"node"}}); err != nil || f.Status()["node"].State != want {
			t.Fatalf("%s: %v, and it is %s", action, err, f.Status()["node"].State)
		}
	}
	defer order(Kill, Stopped)
	order(Start, Running)
	for range 200 {
		time.Sleep(time.Millisecond)
		order(Pause, Paused)
		order(Resume, Running)
	}
}
