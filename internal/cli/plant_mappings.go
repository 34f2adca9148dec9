package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"kestrel/internal/plant/labelfile"
)

func (a *app) plantMappingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mappings",
		Short: "List and forget what the plant has said that its label files mean",
		Long:  "A mapping says how to read every label file with one header. 'kestrel plant labels --save-mapping' saves one, or changes it.",
	}
	cmd.AddCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the saved mappings",
		Example: "  kestrel plant mappings list --config p01.yaml",
		Args:    arguments(0, 0),
		RunE:    a.inPlant(a.listMappings),
	}, &cobra.Command{
		Use:     "forget ID",
		Short:   "Forget a header's mapping",
		Example: "  kestrel plant mappings forget k3v7q2m5xa",
		Args:    arguments(1, 1),
		RunE:    a.inPlant(a.forgetMapping),
	})
	return cmd
}

func (a *app) listMappings(ctx context.Context, client *plantClient, _ []string) error {
	_, known, err := client.mappings(ctx)
	if err != nil {
		return err
	}
	err = a.print(known, func(w io.Writer) {
		if len(known.Mappings) == 0 && known.Err() == nil {
			fmt.Fprintln(w, "The plant has saved no mapping.")
		}
		for _, s := range known.Mappings {
			fmt.Fprintf(w, "%s  saved by %s, %s\n  Header:  %s\n  Read as: %s\n", s.ID, oneLine(s.By), localTime(s.Time), oneLine(s.Header.String()), oneLine(s.Mapping.String()))
			if len(known.For(s.Header)) > 1 {
				fmt.Fprintln(w, "  Not in use: the other agent saved another for this header. Save the right one again.")
			}
		}
	})
	if err != nil {
		return err
	}
	return outcomeUnknown(known.Err())
}

func (a *app) forgetMapping(ctx context.Context, client *plantClient, args []string) error {
	agent, known, err := client.mappings(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(known.Mappings, func(s labelfile.Saved) bool { return s.ID == args[0] })
	if i < 0 && known.Err() != nil {
		return outcomeUnknown(known.Err())
	} else if i < 0 {
		return badInput(fmt.Errorf("the plant has no mapping %.40q: 'kestrel plant mappings list' gives their ids", args[0]))
	}
	header := known.Mappings[i].Header
	changed, err := agent.changeMapping(ctx, labelfile.Change{Header: header})
	if err == nil {
		err = a.print(changed, func(w io.Writer) { fmt.Fprintf(w, "Forgot the mapping for %s.\n", oneLine(header.String())) })
	}
	if err != nil {
		return err
	}
	return outcomeUnknown(changed.Err())
}

// mappings returns the soundest agent, and what the plant knows of its files.
func (c *plantClient) mappings(ctx context.Context) (_ *soundAgent, known labelfile.Known, _ error) {
	sound, err := c.soundAgent(ctx)
	if err != nil {
		return nil, known, err
	}
	err = sound.call(ctx, http.MethodGet, labelfile.PathMappings, nil, &known)
	return sound, known, err
}

// changeMapping asks one agent at a time, or each might make an edit of its own.
func (s *soundAgent) changeMapping(ctx context.Context, change labelfile.Change) (changed labelfile.Changed, _ error) {
	body, _ := json.Marshal(change) // strings and numbers always encode
	err := s.client.postInTurn(ctx, agentPatience, labelfile.PathMappings, "application/json", body, &changed)
	return changed, err
}
