package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

// A disk is an ext4 file system in an image file. The image gets only what has been synced or written back, so a copy of
// it is what a power cut would leave.
type disk struct{ image, folder string }

func system(commands ...[]string) error {
	for _, command := range commands {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w: %s", command, err, out)
		}
	}
	return nil
}

// mount turns off what ext4 does unasked to save a careless program's files.
func (d disk) mount() []string {
	return []string{"mount", "-o", "loop,commit=3600,noauto_da_alloc,noinit_itable", d.image, d.folder}
}

// ownDisk moves a folder to a disk.
func ownDisk(t *testing.T, folder string) disk {
	d := disk{filepath.Join(t.TempDir(), "image"), folder}
	if err := system([]string{"mkfs.ext4", "-q", "-N", "16384", "-J", "size=32", "-E", "lazy_journal_init", "-d", folder, d.image, "32G"}, d.mount()); err != nil {
		t.Skipf("this test needs root, mkfs.ext4 and loop devices: %v", err)
	}
	t.Cleanup(func() { must(t, system([]string{"umount", "--lazy", folder})) })
	must(t, os.Chmod(folder, 0o700))
	return d
}

// onDisks moves the machines to disks of their own. The function that it returns cuts the power of them all.
func (r *rig) onDisks(machines ...string) (cutPower func()) {
	var disks []disk
	r.allowStall("*")
	r.kill(machines...)
	for _, name := range machines {
		disks = append(disks, ownDisk(r.t, r.process(name).Data), ownDisk(r.t, r.config(name).Identity))
	}
	r.t.Cleanup(func() { must(r.t, r.Kill(context.Background(), machines...)) }) // before their disks go
	r.boot(machines...)
	r.awaitWhole()
	return func() {
		r.kill(machines...)
		for _, d := range disks {
			must(r.t, system([]string{"cp", d.image, d.image + ".cut"}))
		}
		for _, d := range disks {
			must(r.t, system([]string{"umount", "--lazy", d.folder}, []string{"mv", d.image + ".cut", d.image}, d.mount()))
		}
	}
}

func TestAPlantKeepsAllThatItConfirmedThroughPowerCuts(t *testing.T) {
	r := up(t, setup{fleet: onePlant, traffic: noLabels})
	cutPower := r.onDisks("p01/l01/n1", "p01/l01/n2", "p01/site/1", "p01/site/2")
	restart := func() {
		cutPower()
		r.boot("p01")
		r.awaitWhole()
	}
	unsynced := filepath.Join(r.process("p01/site/1").Data, "unsynced")

	r.awaitServing("*", "v1")
	_, err := r.stationAt("p01/l01/n1").Judge(t.Context(), "x-001", oip.Bytes([]byte("G")))
	must(t, err)
	r.awaitInPlant(" v1 ", "find", "x-001")
	r.inPlant("p01", 0, "labels", r.file("labels.csv", "part,line,call\nx-001,l01,bad\n"), "--result-column", "call", "--save-mapping")
	must(t, os.WriteFile(unsynced, []byte("text"), 0o600))
	restart()
	if text, _ := os.ReadFile(unsynced); len(text) > 0 {
		t.Log("the cut lost no unsynced write, as happens if another program syncs all disks just then")
	}
	r.awaitInPlant("defective", "find", "x-001")
	r.awaitInPlant("call", "mappings", "list")

	r.references(0, "add", folderOf(t, map[string]string{"master.img": "D master"}), "--defective")
	restart()
	r.awaitInPlant("", "references", "list", "--line", "l01")
	r.awaitListed(1)
	r.awaitInPlant("", "backup", filepath.Join(t.TempDir(), "p01.tar"))

	r.trial("v2")
	revoked := r.plantOperator("leaver")
	r.run("token", "revoke", "leaver")
	r.rollBackAndWait("v2")
	cutPower()
	r.cut("p01")
	since := clock.Now()
	r.boot("p01")
	r.awaitServing("*", "v1")
	r.neverServed("*", "v2", since)
	r.awaitToken(revoked, false)
	r.heal("p01")

	r.trial("v3")
	r.cut("p01")
	r.inPlant("p01", 0, "rollback", "v3", "--reason", "it misses cracks")
	cutPower()
	r.boot("p01")
	r.heal("p01")
	r.awaitHistory("rolled back v3 there")
	r.awaitServing("*", "v1")
}

// awaitInPlant waits until a command of the plant prints the text, with or without gaps. Given none, it waits for success.
func (r *rig) awaitInPlant(text string, args ...string) {
	r.t.Helper()
	r.await(func() error {
		out, err := r.Command(r.t.Context(), slices.Concat([]string{"plant"}, args, []string{"--config", r.PlantConfig("p01")})...).CombinedOutput()
		if text == "" && err == nil || text != "" && strings.Contains(string(out), text) {
			return nil
		}
		return errors.Join(fmt.Errorf("plant %v: %s", args, out), err)
	})
}

func TestHQKeepsAllThatItAcknowledgedThroughPowerCuts(t *testing.T) {
	r := up(t, setup{fleet: onePlant, traffic: noLabels})
	cutPower := r.onDisks("hq/1", "hq/2", "hq/3")
	r.trial("v2")
	r.cut("p01") // so that its copy of the log cannot make up for a loss
	restart := func() {
		cutPower()
		r.boot("hq")
		r.awaitClosed("p01")
		r.run("hq", "force-start", "--reason", "the plant is cut off")
	}
	r.publish("v3", goodModel)
	restart()
	epoch := r.rollBack("v2")
	restart()
	if got := r.withdrawnAt("v2"); got != epoch {
		t.Errorf("v2 was rolled back at epoch %d, and now at %d", epoch, got)
	}
	r.heal("p01")
	r.awaitServing("*", "v1")
	r.start("v3", atOnce+neverPassingGate)
	r.awaitServing("*", "v3")
}
