package demo

import (
	"context"
	"errors"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/platform/prose"
)

const (
	// mixedLine makes the products, and has slots for two of their models.
	mixedLine     = cutPlant + "/l03"
	productLoadMS = 300
)

// products is in the order of the fleet file.
var products = []fleet.ModelName{"knuckle", "shaft", "hub"}

func (d *demo) changeover(ctx context.Context) error {
	d.Printf("\n5. A line changes product twice, while its plant is cut off from HQ.\n")
	d.command("lab", "cut", cutPlant)
	if err := d.Cut(ctx, cutPlant, lab.Both, lab.Blackhole); err != nil {
		return err
	}
	d.say("%s makes knuckles, and shafts are next. Each product has its own model.", mixedLine)
	d.command("plant", "prepare", mixedLine, "shaft")
	if _, err := d.Run(ctx, "plant", "prepare", mixedLine, "shaft", "--config", d.PlantConfig(cutPlant)); err != nil {
		return err
	}
	if err := d.send(ctx, "shaft"); err != nil {
		return err
	}
	if d.Verdicts.Changeovers().Missed > 0 {
		return errors.New("a prepared changeover has missed parts")
	}
	d.say("The first shaft follows the last knuckle, and no part is missed.")

	d.say("Now hubs come, and nobody has said so.")
	if err := d.send(ctx, "hub"); err != nil {
		return err
	}
	c := d.Verdicts.Changeovers()
	d.say("That took %d ms, with a load of %d ms. The station set %s aside, and no other product's model judged one.",
		c.Slowest.Milliseconds(), productLoadMS, prose.Count(c.Missed, "part"))
	d.command("lab", "heal", cutPlant)
	return d.Heal(ctx, cutPlant)
}

// send has the line's camera ask for another product's model from its next part on.
func (d *demo) send(ctx context.Context, product fleet.ModelName) error {
	d.planner.Make(slices.Index(products, product), false)
	if err := d.AwaitServing(ctx, patience, d.Nodes(mixedLine), lab.FirstVersionOf(product), 0); err != nil {
		return err
	}
	d.say("The camera asks for the model %s, and sees %s on both nodes.", product, lab.FirstVersionOf(product))
	return nil
}
