package references

import (
	"context"
	"maps"
	"net/http"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/pki/pkitest"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
	"kestrel/internal/rpc"
)

// twoLaps gives the library a node that answers with every lap's image, as one of release 4 does.
func twoLaps(t *testing.T, a *Library) (*plan.Plan, []reference.KeptImage, map[plan.Digest][]byte) {
	t.Helper()
	const node = "p01/l01/n1"
	var laps []reference.KeptImage
	images := map[plan.Digest][]byte{}
	for minute, content := range []string{"good", "crack"} {
		encoded := reference.Frame{picture("", content)}.Encode()
		held := reference.KeptImage{Part: reference.Part{ID: "17", Judged: time.Unix(int64(60+60*minute), 0), Alone: true}, CaughtBy: "v1"}
		held.Image = entry{}.describing("17", reference.Frame{picture("", content)}, encoded).Image
		laps, images[held.Image] = append(laps, held), encoded
	}
	mux := http.NewServeMux()
	mux.Handle(reference.PathKept, rpc.Handle(func(context.Context, pki.Name, reference.Parts) (reference.KeptImages, error) {
		return reference.KeptImages{Views: map[int][]reference.KeptImage{0: laps}}, nil
	}))
	mux.Handle(reference.PathImage+"{image}", reference.ServeImage(func(image plan.Digest) ([]byte, error) { return images[image], nil }))
	addr := pkitest.Serve(t, pki.NodeName(node), mux)
	p := testPlan()
	p.Lines[0].Nodes = []fleet.Node{{ID: node}}
	a.SetPlan(p)
	a.NodeAddrs = func() map[fleet.NodeID]string { return map[fleet.NodeID]string{node: addr} }
	return p, laps, images
}

func TestAPictureNamesItsLapBeforeTheLedgerKnowsOfLaps(t *testing.T) {
	a, _ := twoAgents(t)
	p, laps, images := twoLaps(t, a.Library)
	asked := laps[1].Part
	asked.Alone = false
	check := func(from string) {
		t.Helper()
		frame, view, err := a.FrameOfPart(t.Context(), "l01", asked)
		if err != nil || !view.Equal(laps[0].Judged) || string(frame.Encode()) != string(images[laps[0].Image]) {
			t.Fatalf("%s: the picture %q is dated %v, %v", from, frame.Encode(), view, err)
		}
		frame, _, err = a.FrameOfPart(t.Context(), "l01", laps[0].Part)
		if err != nil || string(frame.Encode()) != string(images[laps[0].Image]) {
			t.Fatalf("%s: that time has the picture %q, %v", from, frame.Encode(), err)
		}
	}
	check("from the node")
	a.Labelled(lineID, part.Finding{ID: asked.ID, Judged: asked.Judged, Rejected: true, Labels: 1})
	a.collect(t.Context(), p)
	a.NodeAddrs = func() map[fleet.NodeID]string { return nil }
	check("from the library")
	if frame, _, err := a.FrameOfPart(t.Context(), "l01", laps[1].Part); err == nil {
		t.Errorf("the second lap has the picture %q", frame.Encode())
	}
}

func TestAPictureThatRelease4CollectedIsOfTheLapThatGetsTheLabel(t *testing.T) {
	a, _ := twoAgents(t)
	p, laps, _ := twoLaps(t, a.Library)
	asked := laps[1].Part
	asked.Alone = false
	a.Labelled(lineID, part.Finding{ID: asked.ID, Judged: asked.Judged, Rejected: true, Labels: 1})
	a.collect(t.Context(), p)
	a.NodeAddrs = func() map[fleet.NodeID]string { return nil }
	a.mu.Lock()
	entries := a.catalog.line("l01").kept()
	for _, e := range entries {
		e.View = 0
		a.catalog.put("l01", e)
	}
	a.mu.Unlock()
	if len(entries) != 1 {
		t.Fatalf("collected %v", entries)
	}
	frame, view, err := a.FrameOfPart(t.Context(), "l01", asked)
	if rpc.StatusOf(err) != http.StatusNotFound && !view.Equal(laps[0].Judged) {
		t.Errorf("another lap's picture %q is dated %v, %v", frame.Encode(), view, err)
	}
}

func TestEachLapOfAnIDHasItsOwnImageAndLabel(t *testing.T) {
	a, _ := twoAgents(t)
	p, laps, images := twoLaps(t, a.Library)
	for i, lap := range laps {
		if frame, _, err := a.FrameOfPart(t.Context(), "l01", lap.Part); err != nil || string(frame.Encode()) != string(images[lap.Image]) {
			t.Errorf("lap %d has the picture %q, %v", i, frame.Encode(), err)
		}
		a.Labelled(lineID, part.Finding{ID: lap.ID, Judged: lap.Judged, Alone: true, Rejected: true, Defective: i == 1, Labels: 1})
		a.collect(t.Context(), p)
	}
	got := map[plan.Digest]bool{}
	for _, e := range a.catalog.line("l01").kept() {
		got[e.Image] = e.Defective && !e.Disputed
	}
	if !maps.Equal(got, map[plan.Digest]bool{laps[0].Image: false, laps[1].Image: true}) {
		t.Errorf("the references are %v", got)
	}
}
