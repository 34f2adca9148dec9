package products

import (
	"fmt"
	"slices"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
)

// catalogue is the names that each line lists. Its cameras begin with the first of them.
type catalogue [][]fleet.ModelName

func nameOf(number int) fleet.ModelName { return fleet.ModelName(fmt.Sprintf("m%04d", number+1)) }

// cameras gives the lines from all of the cameras down to over half of them, in turn.
func (o Options) cameras(line int) int { return o.Cameras - line%((o.Cameras+1)/2) }

// catalogue makes a few names common and most rare: all lines share their first name, each quarter of them their second, and so on.
func (o Options) catalogue() (catalogue, error) {
	lines, common := make(catalogue, o.Lines), 0
	for sharing := o.Lines; sharing > 1 && len(lines[0]) < o.Listed; sharing /= 4 {
		for group := range slices.Chunk(lines, sharing) {
			for i := range group {
				group[i] = append(group[i], nameOf(common))
			}
			common++
		}
	}
	own := o.Listed - len(lines[0])
	if least, most := common+own, common+own*o.Lines; o.Names < least || o.Names > most {
		return nil, lab.BadInput("%d lines that list %d names each have from %d to %d names in all", o.Lines, o.Listed, least, most)
	}
	for i := range own * o.Lines {
		lines[i/own] = append(lines[i/own], nameOf(common+i%(o.Names-common)))
	}
	return lines, nil
}

// toRollOut picks evenly among the names with which the cameras begin, from the busiest to the quietest.
func (o Options) toRollOut(lines catalogue) (picked []fleet.ModelName, err error) {
	var running []fleet.ModelName
	for camera := range o.Cameras {
		for i, names := range lines {
			if camera < o.cameras(i) && !slices.Contains(running, names[camera]) {
				running = append(running, names[camera])
			}
		}
	}
	if len(running) < o.Rollouts {
		return nil, lab.BadInput("only %d names are in use at a time, which is too few for %d rollouts", len(running), o.Rollouts)
	}
	for i := range o.Rollouts {
		picked = append(picked, running[i*len(running)/o.Rollouts])
	}
	return picked, nil
}

// fleetText deals the lines out to the plants in turn, so that the common names span plants.
func (o Options) fleetText(lines catalogue) string {
	var text strings.Builder
	text.WriteString("settings: {health_max_age: 30s, verdict_deadline: 1s}\nplants:\n")
	for plant := range o.Plants {
		fmt.Fprintf(&text, "  - id: p%02d\n    lines:\n", plant+1)
		for i := plant; i < len(lines); i += o.Plants {
			fmt.Fprintf(&text, "      - {id: l%02d, nodes: 2, slots: %d, models: [%s]}\n",
				i/o.Plants+1, o.cameras(i)*lab.SlotsPerCamera, strings.Join(fleet.Spell(lines[i]), ", "))
		}
	}
	return text.String()
}
