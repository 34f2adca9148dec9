package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"kestrel/internal/plant/labelfile"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/prose"
)

func (a *app) plantLabelsCommand() *cobra.Command {
	options := labelfile.Options{Columns: map[labelfile.Field]string{}}
	cmd := &cobra.Command{
		Use:   "labels FILE.csv",
		Short: "Send the results of re-inspections and audits",
		Long: `Reads a CSV file with the columns part, line and defective, in any order and among others, and sends it to the
plant's site agents. Include the parts that were found good. Sending a file again is safe,
but its corrections count anew, and so replace any that were made since.
If two columns could be the part or the result, it sends nothing until a flag names the right one.`,
		Example: "  kestrel plant labels audit.csv --config p01.yaml",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, field := range labelfile.Fields {
				if flag := cmd.Flag(field.Flag()); flag.Changed {
					options.Columns[field] = flag.Value.String()
				}
			}
			file, err := readLabelFile(args[0], options)
			if err != nil {
				return badInput(err)
			}
			client, err := a.plant()
			if err != nil {
				return err
			}
			agent, err := client.soundAgent(cmd.Context())
			if err != nil {
				return err
			}
			result, err := file.Send(args[0], func(batch part.Batch) (saved part.Saved, err error) {
				err = agent.call(cmd.Context(), http.MethodPost, part.PathLabels, batch, &saved)
				return saved, err
			})
			if err != nil {
				return err
			}
			if err := a.print(result, func(w io.Writer) { writeSent(w, result) }); err != nil || len(result.Refused) == 0 {
				return err
			}
			for _, row := range result.Refused {
				a.notef("%s:%d: %s\n", args[0], row.Row, row.Why)
			}
			return badInput(fmt.Errorf("refused %s, and saved all others: correct the file and send it again", prose.Count(len(result.Refused), "label")))
		},
	}
	cmd.Flags().StringVar(&options.Line, "line", "", "the production line of rows that name none")
	cmd.Flags().BoolVar(&options.Correction, "correction", false, "every row replaces its part's label")
	cmd.Flags().BoolVar(&options.SecondLook, "second-look", false, "every row is another inspector's second look")
	cmd.MarkFlagsMutuallyExclusive("correction", "second-look")
	for _, field := range labelfile.Fields {
		cmd.Flags().String(field.Flag(), "", fmt.Sprintf("the `name` of the column to read as %q", field))
	}
	return cmd
}

// soundAgent calls the agent that knows most, since one that has just been cut off does not know that yet. It calls whichever
// answers once that one has failed, or if the token may not read the status.
type soundAgent struct {
	client *plantClient
	chosen bool
}

func (c *plantClient) soundAgent(ctx context.Context) (*soundAgent, error) {
	_, err := c.status(ctx)
	if err != nil && !isRefusal(err) || isRevoked(err) {
		return nil, err
	}
	return &soundAgent{c, err == nil && len(c.agents) > 1}, nil
}

func (s *soundAgent) call(ctx context.Context, method, path string, in, out any) error {
	if s.chosen {
		if err := s.client.only(s.client.agents[0]).call(ctx, method, path, in, out); err == nil || isRefusal(err) {
			return err
		}
		s.chosen = false
	}
	return s.client.call(ctx, method, path, in, out)
}

func readLabelFile(path string, options labelfile.Options) (*labelfile.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return labelfile.Read(path, file, options)
}

func writeSent(w io.Writer, sent labelfile.Sent) {
	fmt.Fprintln(w, strings.Join(sent.Summary(), "\n"))
	if sent.Contradicted > 0 {
		fmt.Fprintf(w, "Ignored: %d that contradict the label that stands. To replace it, send just those rows with --correction.\n", sent.Contradicted)
	}
	for _, row := range sent.ContradictedRows {
		fmt.Fprintf(w, "  %s\n", row)
	}
}
