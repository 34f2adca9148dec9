package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/site/mqtt"
	"kestrel/internal/site/mqtt/mqtttest"
)

const lineTopics = "kestrel/p01/lines/l01/"

func (r *rig) withBroker(verdicts bool) *mqtttest.Broker {
	b := mqtttest.New(r.t)
	b.Start()
	for _, agent := range []string{"p01/site/1", "p01/site/2"} {
		r.reconfigure(agent, func(c *config.Machine) {
			c.MQTT = &config.MQTT{Broker: "mqtt://" + b.Address(), Prefix: "kestrel", Verdicts: verdicts}
		})
		r.kill(agent)
		r.boot(agent)
	}
	presences := mqtttest.Subscribe[map[string]any](b, "kestrel/p01/agents/+")
	for _, agent := range []string{"p01/site/1", "p01/site/2"} {
		awaitMessage(r, presences, func(p map[string]any) bool { return p["agent"] == agent })
	}
	return b
}

func awaitMessage[T any](r *rig, messages func() []T, fits func(T) bool) {
	r.t.Helper()
	r.await(func() error {
		if all := messages(); !slices.ContainsFunc(all, fits) {
			return fmt.Errorf("none of %d messages fits; the last are %+v", len(all), all[max(0, len(all)-3):])
		}
		return nil
	})
}

func TestABrokerGetsVersionsVerdictsAndAlarmsThroughItsOwnFaultsAndAnAgentsDeath(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	b := r.withBroker(true)
	statuses, verdicts := mqtttest.Subscribe[mqtt.Status](b, lineTopics+"status"), mqtttest.Subscribe[mqtt.Verdicts](b, lineTopics+"verdicts")
	serves := func(v plan.Version, ok bool) {
		t.Helper()
		awaitMessage(r, statuses, func(s mqtt.Status) bool {
			return s.OK == ok && slices.Equal(s.Models["inspect"].Versions, []plan.Version{v})
		})
	}
	published := func(parts []traffic.Attempt) {
		t.Helper()
		r.await(func() error {
			got := map[string]bool{}
			for _, m := range verdicts() {
				for _, v := range m.Verdicts {
					got[fmt.Sprint(v.Part, v.Node, v.Version, v.Verdict == "reject")] = true
				}
			}
			for _, p := range parts {
				if !got[fmt.Sprint(p.Part, p.Node, p.Version, p.Reject)] {
					return fmt.Errorf("the broker has not had %+v", p)
				}
			}
			return nil
		})
	}
	serves("v1", true)
	awaitMessage(r, verdicts, func(mqtt.Verdicts) bool { return true })

	r.publish("v2", goodModel)
	must(t, b.Process.Process.Signal(syscall.SIGSTOP))
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("p01", "v2")
	meanwhile := r.awaitParts("p01", 50)
	r.kill("p01/site/1")
	must(t, b.Process.Process.Signal(syscall.SIGCONT))
	serves("v2", true)
	published(append(meanwhile, r.awaitParts("p01", 50)...))

	b.Kill()
	r.awaitPlant(func(s api.SiteStatus) bool {
		return slices.ContainsFunc(s.Warnings, func(w api.Warning) bool { return w.Kind == api.WarningMQTT })
	})
	r.boot("p01/site/1") // an agent that hears no machine at all calls no line silent
	r.allowStall("p01")
	r.kill("p01/l01")
	b.Start()
	awaitMessage(r, mqtttest.Subscribe[mqtt.Alarm](b, lineTopics+"alarms/+"), func(a mqtt.Alarm) bool { return a.Kind == "silent" && a.Active })
	awaitMessage(r, mqtttest.Subscribe[mqtt.Status](b, lineTopics+"status"), func(s mqtt.Status) bool { return !s.OK && len(s.Alarms) == 1 })
}

func TestAFailedChallengeStandsThroughTheLossOfEachAgentAndAStopOfItsLine(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	b := r.withBroker(false)
	r.awaitSaved("p01/site/2", "watch/p01%2Fl01%2Finspect.json")
	r.kill("p01/site/2")
	r.failChallenge()
	awaitMessage(r, mqtttest.Subscribe[mqtt.Status](b, lineTopics+"status"), func(s mqtt.Status) bool { return !s.OK })
	statuses := mqtttest.Subscribe[mqtt.Status](b, lineTopics+"status")

	r.allowStall("p01")
	r.kill("p01/l01", "p01/site/1")
	r.boot("p01/site/2")
	// By the time that HQ has given up on the first agent, the second speaks alone.
	r.await(func() error {
		if agents := decode[api.FleetView](r.run("status", "p01", "-o", "json")).Plants[0].Agents; agents[0].State != health.Unknown || agents[1].State == health.Unknown {
			return fmt.Errorf("the agents are %+v", agents)
		}
		return nil
	})
	must(t, r.alarmsAtHQ(health.ChallengeFailed)())

	r.boot("p01/l01")
	awaitMessage(r, statuses, func(s mqtt.Status) bool {
		return s.Agent == "p01/site/2" && s.State == api.LineServing && len(s.Alarms) == 1 && s.Alarms[0].Kind == string(health.ChallengeFailed)
	})
	if i := slices.IndexFunc(statuses(), func(s mqtt.Status) bool { return s.OK }); i >= 0 {
		t.Errorf("the line was called sound: %+v", statuses()[i])
	}

	r.kill("p01/l01")
	r.inPlant("p01", 0, "accept", "l01", "--reason", "it was a good part")
	r.await(r.alarmsAtHQ())
}

func TestAChangeoverIsAnnouncedThroughTheBrokerOfACutOffPlant(t *testing.T) {
	folder := func(i int) string {
		dir := filepath.Join(t.TempDir(), "model")
		must(t, runtime.WriteSim(dir, seeded(goodModel, plan.Version(fmt.Sprint("m", i))), smallModel))
		return dir
	}
	r := up(t, setup{fleet: onePlant, model: folder(9)})
	r.listNames(2, folder, "top", "bore", "shaft")
	b := r.withBroker(false)
	r.cut("p01")
	answers := mqtttest.Subscribe[mqtt.Readiness](b, lineTopics+"preparation")
	announce := func(id, models string, want api.PrepareState, displaced int) {
		awaitMessage(r, func() []mqtt.Readiness {
			b.Publish(lineTopics+"prepare", fmt.Sprintf(`{"id": %q, "models": [%s]}`, id, models))
			return answers()
		}, func(a mqtt.Readiness) bool {
			return a.ID == id && a.State == want && !slices.ContainsFunc(a.Nodes, func(n api.PreparedNode) bool { return len(n.Displaced) != displaced })
		})
	}
	announce("mistake", `"top", "bore"`, api.PrepareReady, 0)
	announce("typo", `"shatf"`, api.PrepareRefused, 0)
	announce("correction", `"shaft"`, api.PrepareReady, 1)
	announce("mistake", `"top", "bore"`, api.PrepareRefused, 0)
	_, err := r.product("shaft", []byte("a part")).judge()
	must(t, err)
	awaitMessage(r, mqtttest.Subscribe[mqtt.Status](b, lineTopics+"status"), func(s mqtt.Status) bool {
		return slices.Contains(s.Models["shaft"].Versions, "shaft-1")
	})
}
