package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/goccy/go-yaml"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/rpc"
	"kestrel/oip"
)

func (r *rig) token(name string, role plan.Role, flags ...string) string {
	r.t.Helper()
	return strings.TrimSpace(r.run(slices.Concat([]string{"token", "create", name, "--role", string(role)}, flags)...).stdout)
}

// newcomer writes the configuration of a new machine in p01, and returns its path.
func (r *rig) newcomer(name, token string) string {
	r.t.Helper()
	c, dir := r.config("p01/site/1"), r.t.TempDir()
	text := fmt.Sprintf("name: %s\njoin: %s\nidentity: identity\ndata: data\nlisten: 127.0.0.1:0\ncamera: 127.0.0.1:0\nagents: [%s]\nreplicas: [%s]\n",
		name, token, strings.Join(c.Agents, ", "), strings.Join(r.config("hq/1").Replicas, ", "))
	path := filepath.Join(dir, "machine.yaml")
	must(r.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// replace puts a new machine with the token in the place of one that is stopped.
func (r *rig) replace(name, token string) {
	r.t.Helper()
	r.wipe(name)
	must(r.t, os.RemoveAll(r.config(name).Identity))
	r.reconfigure(name, func(c *config.Machine) { c.Join = token })
	r.boot(name)
}

func (r *rig) authority() *pki.Authority {
	r.t.Helper()
	authority, err := pki.LoadAuthority(r.config("hq/1").Identity)
	must(r.t, err)
	return authority
}

// age gives a stopped machine a certificate that ends at the given time.
func (r *rig) age(name string, until time.Time) {
	r.t.Helper()
	id := r.identity(name)
	grant, err := r.authority().Grant(id.Claim(), until, 0)
	must(r.t, err)
	must(r.t, id.Renew(grant.Certificate))
}

func (r *rig) awaitRenewed(names ...string) {
	r.t.Helper()
	for _, name := range names {
		r.await(func() error {
			if expires := r.identity(name).Expires(); pki.RenewalDue(expires, time.Now()) {
				return fmt.Errorf("the certificate of %s still ends at %s", name, expires)
			}
			return nil
		})
	}
}

func TestANodesEnrolmentChangesNoPlanAndOutlivesADataFolder(t *testing.T) {
	if inVirtualTime(t, TestANodesEnrolmentChangesNoPlanAndOutlivesADataFolder) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	history := r.history()
	for i, e := range history {
		// Plans list the agents.
		ofAgent := strings.Contains(strings.Join(e.Details, " "), "/site/")
		if e.Action == api.ActionEnrol && (e.Epoch != history[i-1].Epoch) != ofAgent {
			t.Errorf("%q took the epoch from %d to %d", e.Details, history[i-1].Epoch, e.Epoch)
		}
	}
	before := r.run("machine", "list", "-o", "json")
	if machines := decode[[]api.Machine](before); len(machines) != 4 || machines[0].Token != "lab-nodes-1" {
		t.Fatalf("HQ lists %+v", machines)
	}
	r.run("token", "revoke", "lab-nodes-1")
	r.wipe("p01/l01/n1")
	r.boot("p01/l01/n1")
	r.awaitServing("p01/l01/n1", "v1")
	r.run("machine", "list", "-o", "json").says(before.stdout)
}

func TestAJoinTokenEnrolsOnlyFreeNamesOfItsPlantAndRole(t *testing.T) {
	r := up(t, setup{fleet: twoPlants})
	const node = "p01/l01/n1"
	leaked, agents := r.config(node).Join, r.config("p01/site/1").Join
	brief := r.token("brief", plan.JoinNode, "--plant", "p01", "--expires", "1s")
	ended := r.token("ended", plan.JoinNode, "--plant", "p01")
	r.run("token", "revoke", "ended")
	r.run("fleet", "apply", r.file("more.yaml", r.fleetText(strings.Replace(twoPlants, "nodes: 2", "nodes: 3", 1))))
	time.Sleep(time.Second)

	r.exits(1, "node", "--config", r.newcomer(node, leaked)).says("another machine has enrolled as " + node)
	r.exits(1, "site", "--config", r.newcomer("p01/site/2", agents)).says("another machine has enrolled")
	r.exits(1, "node", "--config", r.newcomer("p01/l01/n9", leaked)).says("no place for p01/l01/n9")
	r.exits(1, "site", "--config", r.newcomer("p01/site/2", leaked)).says("cannot enrol p01/site/2")
	r.exits(1, "node", "--config", r.newcomer("p01/l01/n3", brief)).says("expired")
	r.exits(1, "node", "--config", r.newcomer("p01/l01/n3", ended)).says("unknown or revoked")
	r.exits(1, "node", "--config", r.newcomer("p01/l01/n3", leaked[:len(leaked)-1])).says("not whole")
	// What a token says of itself counts for nothing at HQ.
	r.exits(1, "site", "--config", r.newcomer("p01/site/2", strings.Replace(leaked, "/node/", "/site/", 1))).says("unknown or revoked")
	r.exits(2, "site", "--config", r.newcomer("p01/l01/n3", leaked)).says("kestrel node")

	fresh := r.newcomer("p01/l01/n3", leaked)
	r.run("doctor", "--config", fresh).says("none yet", "HQ accepts this machine as p01/l01/n3")
	if listed := r.run("machine", "list", "p01").stdout; strings.Contains(listed, "n3") {
		t.Errorf("the doctor enrolled the machine:\n%s", listed)
	}
}

func TestAReplacementTakesTheNameAndTheOldKeyStopsWorking(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	old, oldToken, agent := r.identity(node), r.config(node).Join, r.config(node).Agents[0]
	r.kill(node)
	open := rpc.NewClient(old.ClientTLS(pki.Site), nil)
	defer open.CloseIdleConnections()
	// The call is refused in any case, so that it disturbs nothing. What matters is why.
	call := func() error {
		_, err := rpc.Call[poll.OtherAgent](t.Context(), open, agent, rpc.PathOtherAgent, struct{}{})
		return err
	}
	if err := call(); !strings.Contains(err.Error(), "needs the certificate") {
		t.Fatal(err)
	}

	r.exits(2, "machine", "revoke", node).says("--reason")
	r.run("machine", "revoke", node, "--reason", "its fan died")
	r.await(func() error {
		if err := call(); !strings.Contains(err.Error(), "revoked") {
			return fmt.Errorf("the open connection gives: %w", err)
		}
		return nil
	})
	r.exits(1, "doctor", "--config", r.process(node).Config).says("was revoked")
	r.exits(1, "node", "--config", r.newcomer(node, oldToken)).says("was made before")

	r.replace(node, r.token("spare", plan.JoinNode, "--plant", "p01"))
	r.awaitServing(node, "v1")
	r.awaitNodes(node, health.Current)

	// An agent that has lost its data while cut off still knows of the revocation.
	r.cut("p01")
	r.kill("p01/site/2")
	r.wipe("p01/site/1")
	r.boot("p01/site/1")
	if err := call(); strings.Contains(err.Error(), "needs the certificate") {
		t.Errorf("a new connection gives: %v", err)
	}
	r.run("history").says("revoked "+node, "its fan died")
}

func TestARevokedNodeThatStillRunsMarksEveryVerdict(t *testing.T) {
	l := up(t, setup{fleet: onePlant, model: probe{}.folder(t)}).probeLine()
	const node = "p01/l01/n1"
	marks := func(want bool) func() error {
		return func() error {
			request, err := oip.NewRequest(l.next(plainFrame))
			must(t, err)
			if v, err := request.Send(t.Context(), &http.Transport{DisableKeepAlives: true}, l.urls[0]); err != nil || v.Reinspect != want {
				return fmt.Errorf("the node answers %+v: %w", v, err)
			}
			return nil
		}
	}
	l.await(marks(false))
	l.run("machine", "revoke", node, "--reason", "its key may have been copied")
	l.await(marks(true))
	l.kill(node)
}

func TestARevokedAgentIsDroppedByHQAndThePlant(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	const agent = "p01/site/1"
	r.run("machine", "revoke", agent, "--reason", "stolen")
	r.await(func() error {
		if r.logged(agent, "no answer from HQ, which refuses") == 0 || r.logged("p01/l01/n1", "no answer from a site agent") == 0 {
			return errors.New("HQ or the node still talks to the agent")
		}
		return nil
	})
	r.replace(agent, r.token("spare", plan.JoinSite, "--plant", "p01"))
	r.awaitWhole()
	r.kill("p01/site/2")
	r.publish("v2", goodModel)
	r.trial("v2")
	r.rollBackAndWait("v2")
}

func TestCertificatesThatExpireDuringACutCostNoInspection(t *testing.T) {
	if inVirtualTime(t, TestCertificatesThatExpireDuringACutCostNoInspection) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	plant := []string{"p01/site/1", "p01/site/2", "p01/l01/n1", "p01/l01/n2"}
	r.cut("p01")
	endStall := r.allowStall("p01")
	r.kill("p01")
	for _, name := range plant {
		r.age(name, time.Now().Add(-time.Hour))
	}
	r.wipe("p01/l01/n2")
	r.boot("p01")
	r.awaitServing("p01", "v1")
	endStall()
	r.inPlant("p01", 0, "status")

	r.heal("p01")
	r.awaitRenewed(plant...)
	r.publish("v2", goodModel)
	r.trial("v2")
	r.rollBackAndWait("v2")
}

func TestAReplicaRenewsItsOwnCertificate(t *testing.T) {
	if inVirtualTime(t, TestAReplicaRenewsItsOwnCertificate) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.kill("hq/2")
	r.age("hq/2", time.Now().Add(-time.Hour))
	r.exits(1, "doctor", "--config", r.process("hq/2").Config).says("it expired on")
	r.boot("hq/2")
	r.awaitRenewed("hq/2")
	r.awaitWhole()
}

func TestThePlanKeyRotatesPastAPlantThatIsCutOff(t *testing.T) {
	if inVirtualTime(t, TestThePlanKeyRotatesPastAPlantThatIsCutOff) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	r.kill(node)
	r.cut("p01")
	for range 3 {
		r.run("hq", "rotate-key", "--reason", "practice")
	}
	r.heal("p01")
	r.boot(node)
	r.publish("v2", goodModel)
	r.trial("v2")
	r.rollBackAndWait("v2")

	r.wipe(node)
	forged, err := r.authority().Sign(plan.Plan{Plant: "p01", Epoch: 1 << 60, Key: 2})
	must(t, err)
	if _, err := r.identity(node).OpenPlan(forged, "p01"); !errors.Is(err, pki.ErrRetiredKey) {
		t.Errorf("a plan signed with the last key but one gives %v", err)
	}
	r.boot(node)
	r.awaitServing(node, "v1")
}

func TestARestoreBringsBackNoRevokedMachineAndNoRetiredKey(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	backup := filepath.Join(r.Dir(), "backup.tar")
	r.run("hq", "backup", backup)
	r.run("hq", "rotate-key", "--reason", "practice")
	r.run("machine", "revoke", node, "--reason", "its fan died")
	r.replace(node, r.token("spare", plan.JoinNode, "--plant", "p01"))
	// HQ still has the dead node's last report, so the fleet looks whole before the new one has enrolled.
	r.awaitServing(node, "v1")
	r.awaitWhole()
	key := r.identity(node).KeyID()
	r.awaitEnrolled(node, key)
	r.awaitCopies()

	r.wipe("hq")
	r.boot("hq")
	r.await(func() error {
		_, err := r.Run(t.Context(), "hq", "restore", backup, "--reason", "all disks lost", "--replace")
		return err
	})
	r.awaitWhole()
	r.run("machine", "list", node, "-o", "json").says(string(key))
	r.publish("v2", goodModel)
	r.trial("v2")
}

// awaitEnrolled waits until HQ lists the machine with the key.
func (r *rig) awaitEnrolled(name string, key plan.KeyID) {
	r.t.Helper()
	r.await(func() error {
		if listed := r.exitsQuietly(0, "machine", "list", name, "-o", "json").stdout; !strings.Contains(listed, string(key)) {
			return fmt.Errorf("HQ lists %s", listed)
		}
		return nil
	})
}

func TestANodeThatJoinsAsHQLosesItsDisksIsListedAfterTheRestore(t *testing.T) {
	if inVirtualTime(t, TestANodeThatJoinsAsHQLosesItsDisksIsListedAfterTheRestore) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	backup := filepath.Join(r.Dir(), "backup.tar")
	r.run("hq", "backup", backup)
	r.run("hq", "rotate-key", "--reason", "practice")
	r.run("machine", "revoke", node, "--reason", "its fan died")
	token := r.token("spare", plan.JoinNode, "--plant", "p01")
	r.replace(node, token)
	r.awaitWhole()
	r.wipe("hq")
	r.boot("hq")
	r.await(func() error {
		_, err := r.Run(t.Context(), "hq", "restore", backup, "--reason", "all disks lost", "--replace")
		return err
	})
	r.awaitServing(node, "v1")
	r.awaitEnrolled(node, r.identity(node).KeyID())
}

func TestANodeOnEveryInterfaceFindsItsOwnAddress(t *testing.T) {
	r := up(t, setup{fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}]}\nlab: {lan: 1Gbps}\n"})
	// The lab's network takes only the addresses that it gave out, and a one-slot node swaps only if its line mate answers.
	for _, node := range []fleet.NodeID{"p01/l01/n1", "p01/l01/n2"} {
		r.kill(string(node))
		r.reconfigure(string(node), func(c *config.Machine) { c.Listen = strings.TrimPrefix(c.Listen, "127.0.0.1") })
		r.boot(string(node))
		r.awaitServing(fleet.Scope(node), "v1")
	}
	r.publish("v2", goodModel)
	r.start("v2", atOnce+"gate: {min_soak: 1h, min_recall: 0.5, max_late_fraction: off}\n")
	r.awaitServing("p01", "v2")
}

func TestTheDoctorFailsANodeThatCannotStartOrBeReached(t *testing.T) {
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: onePlant})
	examine := func(status int, change func(*config.Machine), words string) {
		t.Helper()
		c := r.config(node)
		change(&c)
		text, err := yaml.Marshal(c)
		must(t, err)
		path := filepath.Join(filepath.Dir(r.process(node).Config), "examined.yaml")
		must(t, os.WriteFile(path, text, 0o600))
		r.exits(status, "doctor", "--config", path).says(words)
	}
	examine(0, func(c *config.Machine) { c.Advertise = c.Listen }, node+" answers at")
	examine(1, func(c *config.Machine) { c.Advertise = r.freeAddress() }, "correct `advertise`")
	examine(1, func(c *config.Machine) { c.Advertise = r.config("p01/l01/n2").Listen }, "p01/l01/n2 answers there")
	stopped := t.TempDir()
	examine(1, func(c *config.Machine) { c.Data, c.Listen = stopped, r.freeAddress(); c.Camera = c.Listen }, "address already in use")
	must(t, os.WriteFile(filepath.Join(stopped, "models"), nil, 0o600))
	examine(1, func(c *config.Machine) { c.Data, c.Listen, c.Camera = stopped, r.freeAddress(), "127.0.0.1:0" }, "models")
}

func TestTheDoctorPassesASoundFleetAndNamesEachFault(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.run("doctor").says("hq/3 answers", "accepts it", "clock")
	r.run("doctor", "--config", r.PlantConfig("p01")).says("p01/site/2 answers", "accepts it")
	r.run("doctor", "--config", r.process("hq/1").Config).says("it is running", "hq/2 answers")
	r.run("doctor", "--config", r.process("p01/site/1").Config).says("through the proxy", "HQ accepts this machine")
	r.run("doctor", "--config", r.process("p01/l01/n1").Config).says("valid until", "HQ accepts this machine")

	r.exits(1, "doctor", "--config", r.file("typo.yaml", "name: p01/l01/n1\nagnets: a:1\n")).says("typo.yaml:2")
	r.exits(1, "doctor", "--config", r.operatorFile("stranger", "", pki.NewToken())).says("ask an admin")
	r.reconfigure("p01/l01/n1", func(c *config.Machine) { slices.Reverse(c.Agents) })
	r.exits(1, "doctor", "--config", r.process("p01/l01/n1").Config).says("in the order of their names")
	r.kill("p01/site/2")
	r.exits(1, "doctor", "--config", r.PlantConfig("p01")).says("start 'kestrel site'")
	r.reconfigure("p01/site/2", func(c *config.Machine) { c.Proxy, c.Data = "http://"+c.Listen, r.file("plain-file", "") })
	r.exits(1, "doctor", "--config", r.process("p01/site/2").Config).says("the proxy itself", "must be able to write there")
}
