package tracker_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// standardFleet is the fleet.yaml of scripts that bring none. Each script starts with it on v1, and with v2 and v3 published.
const standardFleet = `
plants:
  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}
  - {id: p02, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}
  - {id: p03, lines: [{id: l01, nodes: 2}]}
`

// standardRollout is what "start VERSION" starts.
const standardRollout = `
version: %s
waves: [{on: p01/l01}, {on: p01}, {on: "*"}]
gate: {min_soak: 1m}
`

// TestScripts runs testdata/*.txtar. There, "hq" gives an operator's command, "sim" moves time or makes a fault, and
// "show" prints a view.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			s := &script{world: newWorld()}
			env.Values["script"] = s
			return s.found()
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"hq": command((*script).hq), "sim": command((*script).sim), "show": command((*script).show),
		},
	})
}

type script struct {
	*world
	read func(name string) string
	out  io.Writer
	keys int
}

// words are a command's arguments. Those left out read as "".
type words []string

func (w words) at(i int) string {
	if i < len(w) {
		return w[i]
	}
	return ""
}

func command(run func(*script, words) error) func(*testscript.TestScript, bool, []string) {
	return func(ts *testscript.TestScript, mustFail bool, args []string) {
		s := ts.Value("script").(*script)
		s.read, s.out = ts.ReadFile, ts.Stdout()
		err := run(s, args)
		switch {
		case (err != nil) != mustFail:
			ts.Fatalf("error: %v", err)
		case errors.Is(err, rollout.ErrBadInput):
			fmt.Fprintln(s.out, "bad input:", err)
		case errors.Is(err, rollout.ErrRefused):
			fmt.Fprintln(s.out, "refused:", err)
		case err != nil:
			ts.Fatalf("an error of no known kind: %v", err)
		}
	}
}

func publish(v plan.Version, content string) rollout.Command {
	return rollout.Publish{Version: v, Model: plan.Model{Digest: sha256.Sum256([]byte(content)), Size: 600e6}}
}

func (s *script) found() error {
	file, err := fleet.Parse("fleet.yaml", []byte(standardFleet))
	for _, c := range []rollout.Command{publish("v1", "v1"), publish("v2", "v2"), publish("v3", "v3"), rollout.ApplyFleet{File: file, Initial: "v1"}} {
		if err == nil {
			_, err = s.commit(rollout.Request{By: "ann", Command: c})
		}
	}
	return errors.Join(err, s.enrol(fleet.Everything), s.run(5*time.Second))
}

// enrol enrols the first site agent and the nodes of the fleet's plants in the scope, under new keys.
func (s *script) enrol(scope fleet.Scope) error {
	s.keys++
	var applicants []trust.Applicant
	add := func(name string) {
		if scope.Covers(name) {
			applicants = append(applicants, trust.Applicant{Name: name, Key: plan.KeyID(fmt.Sprint(name, s.keys)), Certified: true})
		}
	}
	for _, p := range s.state.Fleet.Plants {
		add(string(p.ID) + "/site/1")
		for _, line := range p.Lines {
			for _, n := range line.Nodes {
				add(string(n.ID))
			}
		}
	}
	_, err := s.commit(rollout.Request{By: "hq/1", Command: rollout.Trust(trust.Enrol{Applicants: applicants})})
	return err
}

func (s *script) spec(name string) (rollout.Spec, error) {
	if strings.HasSuffix(name, ".yaml") {
		return rollout.ParseSpec(name, []byte(s.read(name)))
	}
	return rollout.ParseSpec("standard.yaml", fmt.Appendf(nil, standardRollout, name))
}

func (s *script) hq(args words) (err error) {
	v, second := plan.Version(args.at(1)), plan.Version(args.at(2))
	c := map[string]rollout.Command{
		"publish": publish(v, args[len(args)-1]), "republish": rollout.Republish{From: v, Version: second},
		"delete": rollout.DeleteModel{Version: v},
		"strand": rollout.Rollback{Version: v, WithoutFallback: true},
		"pause":  rollout.Pause{Version: v}, "resume": rollout.Resume{Version: v},
		"approve": rollout.Approve{Version: v}, "cancel": rollout.Cancel{Version: v},
		"excuse": rollout.Excuse{Version: v, Scope: fleet.Scope(second)},
		"skip":   rollout.Skip{Version: v, Scope: fleet.Scope(second)},
		"freeze": rollout.Freeze{}, "unfreeze": rollout.Unfreeze{},
		"revoke-machine": rollout.Trust(trust.RevokeMachines{Names: args[1:]}),
		"revoke":         rollout.Trust(trust.RevokeToken{Name: args.at(1)}),
		"token": rollout.Trust(trust.CreateToken{
			Name: args.at(1), Role: plan.Role(second), Plant: fleet.PlantID(args.at(3)), Hash: sha256.Sum256([]byte(v)),
		}),
	}[args[0]]
	switch args[0] {
	case "start":
		var start rollout.Start
		start.Spec, err = s.spec(args[1])
		c = start
	case "apply":
		apply := rollout.ApplyFleet{Initial: second, Retire: []fleet.Scope{fleet.Everything}}
		apply.File, err = fleet.Parse(args[1], []byte(s.read(args[1])))
		c = apply
	case "apply-only": // with no --retire
		var apply rollout.ApplyFleet
		apply.File, err = fleet.Parse(args[1], []byte(s.read(args[1])))
		apply.Idle, apply.Serving = s.tracker.Activity(s.state, s.now)
		c = apply
	case "rollback":
		c = rollout.Rollback{Version: v, To: second, Stuck: s.tracker.Stuck(s.state, v, s.now)}
	case "advance":
		c = s.tracker.Waiver(s.state, v, 0)
	case "rejoin":
		c = rollout.Rejoin{Divergence: s.tracker.Divergence(s.state, fleet.PlantID(v))}
	case "join-token":
		c = rollout.Trust(trust.CreateToken{Name: "join-" + args[1], Role: plan.JoinNode, Plant: fleet.PlantID(v), Hash: sha256.Sum256([]byte(v)), Life: time.Hour})
	}
	if err != nil {
		return err
	}
	result, err := s.commit(rollout.Request{By: "ann", Reason: "a reason", Command: c})
	if err == nil {
		fmt.Fprintf(s.out, "changed=%t %s\n%s\n", result.Changed, result.Summary, strings.Join(result.Details, "\n"))
	}
	return err
}

func (s *script) sim(args words) (err error) {
	d, _ := time.ParseDuration(args[len(args)-1])
	switch args[0] {
	case "run":
		return s.run(d)
	case "fault":
		s.faults[args[1]] = fleet.Scopes{}
		for _, scope := range args[2:] {
			s.faults[args[1]][fleet.Scope(scope)] = true
		}
	case "heal":
		delete(s.faults, args[1])
	case "enrol":
		return s.enrol(fleet.Scope(args[1]))
	case "failover":
		s.failOver()
	case "record":
		s.recording = true
		err = s.run(d)
		s.recording = false
	case "replay":
		for _, a := range s.tape {
			s.tracker.Exchange(s.state, a, s.now)
		}
		return s.step()
	case "round-trip":
		s.plants[fleet.PlantID(args[1])].roundTrip = d
	case "skew":
		s.plants[fleet.PlantID(args[1])].skew = d
	case "set-hq-clock":
		s.wall, err = time.Parse(time.RFC3339, args[1])
		s.tracker.SetWall(s.wall, s.now)
	case "step-hq-clock":
		s.wall = s.wall.Add(d)
	case "local":
		p, l := s.plants[fleet.PlantID(args[1])], plan.Local{Kind: plan.LocalKind(args[2]), Version: plan.Version(args[3])}
		if l.Kind == plan.DisagreementAlarm {
			l.Rollout, l.Wave = s.state.Rollouts[l.Version].Since, s.state.Rollouts[l.Version].Wave()
		}
		if l.Kind == plan.Held {
			l.Rollout, l.Ground = s.state.Rollouts[l.Version].Since, plan.GroundSurge
		}
		p.locals = append(p.locals, p.plan.Informed(l))
	case "backup":
		s.backup = s.state
	case "rewind":
		s.state = s.backup
		s.failOver()
	case "restore":
		s.state = s.backup
		s.failOver()
		s.state = s.state.Rescued(rollout.RescueStep{What: "opened by force", Opens: true})
		_, err = s.commit(rollout.Request{By: "ann", Command: rollout.Open{Run: plan.RunID(s.now / time.Second)}})
	default:
		return fmt.Errorf("unknown command %q", args[0])
	}
	return err
}

func (s *script) show(args words) error {
	v := plan.Version(args.at(1))
	switch args[0] {
	case "rollout":
		r, err := s.tracker.Rollout(s.state, v, s.now)
		fmt.Fprintf(s.out, "%s wave %d: %s\n", r.State, r.Wave, r.Reason)
		return err
	case "nodes":
		view, err := s.tracker.Status(s.state, fleet.Scope(args.at(1)), s.now)
		for _, n := range view.Nodes {
			fmt.Fprintf(s.out, "%s %s %s %s\n", n.ID, n.State, n.Version, n.Reason)
		}
		return errors.Join(err, s.print(view.Totals, nil))
	case "lines":
		view, err := s.tracker.Status(s.state, fleet.Everything, s.now)
		for _, line := range view.Lines {
			fmt.Fprintf(s.out, "%s %s %s %s\n", line.ID, line.State, line.Intended, line.Reason)
		}
		return errors.Join(err, s.print(view.Stopped, nil))
	case "status":
		return s.print(s.tracker.Status(s.state, fleet.Scope(args.at(1)), s.now))
	case "rollback":
		return s.print(s.tracker.Rollback(s.state, v, s.now))
	case "explain":
		return s.print(s.tracker.Explain(s.state, v, s.now))
	case "preview":
		spec, err := s.spec(args[1])
		if err != nil {
			return err
		}
		return s.print(s.tracker.Preview(s.state, spec, s.now))
	case "starts":
		fmt.Fprintln(s.out, s.plants[fleet.PlantID(args[1])].confirmed.Starts)
	case "plan":
		s.showPlan(s.state.Plan(fleet.PlantID(args[1])))
	case "history":
		for _, e := range s.state.History {
			fmt.Fprintf(s.out, "%s by %s, evidence=%t: %s (%s)\n", e.Action, e.By, e.Evidence != nil, e.Summary, e.Reason)
		}
	default:
		return fmt.Errorf("unknown view %q", args[0])
	}
	return nil
}

func (s *script) showPlan(p *plan.Plan) {
	if p == nil {
		fmt.Fprintln(s.out, "no plan")
		return
	}
	for _, line := range p.Lines {
		fmt.Fprintf(s.out, "%s good", line.ID)
		for _, r := range line.Track("").Releases() {
			if fmt.Fprint(s.out, " ", r.Version); !r.Taken() {
				fmt.Fprint(s.out, "(passed)")
			} else if r.Unwatched {
				fmt.Fprint(s.out, "(unwatched)")
			}
		}
		if c := line.Candidate; c != nil {
			fmt.Fprintf(s.out, " candidate %s shadow=%t", c.Version, c.Shadow)
			if len(c.FallbackKeepers) > 0 {
				fmt.Fprint(s.out, " spared ", c.FallbackKeepers)
			}
		}
		if line.Prefetch != "" {
			fmt.Fprint(s.out, " prefetch ", line.Prefetch)
		}
		fmt.Fprintln(s.out)
	}
	for _, token := range p.Tokens {
		fmt.Fprintln(s.out, "token", token.Name, token.Role)
	}
	fmt.Fprintln(s.out, "withdrawn", p.Withdrawn)
}

func (s *script) print(view any, err error) error {
	if err != nil {
		return err
	}
	return json.NewEncoder(s.out).Encode(view)
}
