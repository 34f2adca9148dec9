package rollout

import "testing"

func TestAnHQThatIsBehindLearnsThatACloneWasRevoked(t *testing.T) {
	const name = "p1/l1/n1"
	old := commit(t, founded(t, grid(1, 1)), Enrol{Applicants: []Applicant{{Name: name, Key: "copied", Certified: true}}}, Cloned{name, "copied"})
	lost := commit(t, old, RevokeMachines{[]string{name}})
	if merged := commit(t, old, Merge{Plant: "p1", Plan: lost.Plan("p1")}); !old.Machines[name].Cloned || merged.Machines[name].Cloned {
		t.Errorf("its replacement would count as a clone: %+v", merged.Machines[name])
	}
}
