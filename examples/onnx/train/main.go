// Command train trains the example's three classifiers on generated plates, and writes them into the folders v1, v2 and
// v3 of the directory that it is given.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"

	"kestrel/examples/onnx/plate"
)

type recipe struct {
	version         string
	filters, plates int
	defects         []plate.Defect
	external        bool
}

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: train DIR")
	}
	both := []plate.Defect{plate.Scratch, plate.Pit}
	for _, recipe := range []recipe{
		{version: "v1", filters: 4, plates: 1500, defects: both},
		{version: "v2", filters: 8, plates: 12000, defects: both, external: true},
		// The mistake that the gate is there for: a kind of defect was left out of the training set.
		{version: "v3", filters: 8, plates: 12000, defects: both[:1]},
	} {
		n := recipe.train()
		if err := n.save(filepath.Join(os.Args[1], recipe.version), recipe.external); err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s rejects %.1f%% of scratches, %.1f%% of pits and %.1f%% of good plates\n",
			recipe.version, rejected(n, plate.Scratch), rejected(n, plate.Pit), rejected(n, plate.None))
	}
}

func (c recipe) train() *network {
	r := rand.New(rand.NewPCG(1, 0))
	n := newNetwork(r, c.filters)
	for i := range c.plates {
		defect, truth := plate.None, float32(0)
		if i%2 == 1 {
			defect, truth = c.defects[r.IntN(len(c.defects))], 1
		}
		n.learn(plate.Draw(r, defect), truth, 0.02*(1-float32(i)/float32(c.plates)))
	}
	return n
}

// rejected returns the percentage of new plates of one kind that the network rejects.
func rejected(n *network, defect plate.Defect) float64 {
	const plates = 2000
	r, count := rand.New(rand.NewPCG(2, uint64(defect))), 0
	for range plates {
		if n.forward(plate.Draw(r, defect)).defective >= 0.5 {
			count++
		}
	}
	return 100 * float64(count) / plates
}
