package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrel/internal/plant/part"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// labelBatch is small enough for an agent to answer before the client asks the other as well.
const labelBatch = 5000

func (a *app) plantLabelsCommand() *cobra.Command {
	var line string
	cmd := &cobra.Command{
		Use:   "labels FILE.csv",
		Short: "Send the results of re-inspections and audits",
		Long: `Reads a CSV file with the columns part, line and defective, in any order and among others, and sends it to the
plant's site agents. Include the parts that were found good. Sending a file again is safe.`,
		Example: "  kestrel plant labels audit.csv --config p01.yaml",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			rows, err := readLabelFile(args[0], line)
			if err != nil {
				return badInput(err)
			}
			client, err := a.plant()
			if err != nil {
				return err
			}
			result, err := sendLabels(cmd.Context(), client, args[0], rows)
			if err != nil {
				return err
			}
			if err := a.print(result, result.write); err != nil || len(result.Refused) == 0 {
				return err
			}
			for _, row := range result.Refused {
				a.notef("%s:%d: %s\n", args[0], row.Row, row.Why)
			}
			return badInput(fmt.Errorf("refused %s, and saved all others: correct the file and send it again", prose.Count(len(result.Refused), "label")))
		},
	}
	cmd.Flags().StringVar(&line, "line", "", "the production line of rows that name none")
	return cmd
}

func readLabelFile(path, line string) ([]part.Row, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return part.ReadLabelCSV(path, file, line)
}

type labelsResult struct {
	Saved        int          `json:"saved"`
	Contradicted int          `json:"contradicted,omitempty"`
	Defective    int          `json:"defective"`
	Refused      []refusedRow `json:"refused,omitempty"`
}

type refusedRow struct {
	Row int    `json:"row"`
	Why string `json:"why"`
}

func (r labelsResult) write(w io.Writer) {
	fmt.Fprintf(w, "Labels saved: %d (%d defective, %d good).\n", r.Saved, r.Defective, r.Saved-r.Defective)
	if r.Contradicted > 0 {
		fmt.Fprintf(w, "%d of them contradict a part's first label, which stands.\n", r.Contradicted)
	}
}

func sendLabels(ctx context.Context, client *plantClient, path string, rows []part.Row) (result labelsResult, err error) {
	// Only the agents know the lines. With a row of each in the first batch, a wrong one is refused before any is saved.
	var firsts, rest []part.Row
	seen := map[string]bool{}
	for _, row := range rows {
		if seen[row.Line] {
			rest = append(rest, row)
		} else {
			firsts, seen[row.Line] = append(firsts, row), true
		}
	}
	for chunk := range slices.Chunk(append(firsts, rest...), labelBatch) {
		batch := part.Batch{Partial: true}
		for _, row := range chunk {
			if batch.Labels = append(batch.Labels, row.Label); row.Defective {
				result.Defective++
			}
		}
		var saved part.Saved
		if err := client.call(ctx, http.MethodPost, part.PathLabels, batch, &saved); err != nil {
			return result, locateRefusal(err, path, chunk)
		}
		result.Saved += saved.Saved
		result.Contradicted += saved.Contradicted
		for _, refusal := range saved.Refused {
			if refusal.Label < 1 || refusal.Label > len(chunk) {
				return result, outcomeUnknown(fmt.Errorf("a site agent refused label %d of %d", refusal.Label, len(chunk)))
			}
			row := chunk[refusal.Label-1]
			if result.Refused = append(result.Refused, refusedRow{row.At, refusal.Why}); row.Defective {
				result.Defective--
			}
		}
	}
	slices.SortFunc(result.Refused, func(a, b refusedRow) int { return a.Row - b.Row })
	return result, nil
}

// locateRefusal turns the number of a refused label into its line of the file.
func locateRefusal(err error, path string, batch []part.Row) error {
	if refusal, ok := errors.AsType[*rpc.Error](err); ok {
		var n int
		label, cause, _ := strings.Cut(refusal.Message, ": ")
		if _, err := fmt.Sscanf(label, "label %d", &n); err == nil && n >= 1 && n <= len(batch) {
			return badInput(fmt.Errorf("%s:%d: %s", path, batch[n-1].At, cause))
		}
	}
	return err
}
