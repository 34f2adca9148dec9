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

	"kestrel/internal/plant/labelfile"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// labelBatch is small enough for an agent to answer before the client asks the other as well.
const labelBatch = 5000

func (a *app) plantLabelsCommand() *cobra.Command {
	options := labelfile.Options{Columns: map[labelfile.Field]string{}}
	cmd := &cobra.Command{
		Use:   "labels FILE.csv",
		Short: "Send the results of re-inspections and audits",
		Long: `Reads a CSV file with the columns part, line and defective, in any order and among others, and sends it to the
plant's site agents. Include the parts that were found good. Sending a file again is safe.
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
			result, err := sendLabels(cmd.Context(), client, args[0], file)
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
	cmd.Flags().StringVar(&options.Line, "line", "", "the production line of rows that name none")
	cmd.Flags().BoolVar(&options.Correction, "correction", false, "every row replaces its part's label")
	cmd.Flags().BoolVar(&options.SecondLook, "second-look", false, "every row is another inspector's second look")
	cmd.MarkFlagsMutuallyExclusive("correction", "second-look")
	for _, field := range labelfile.Fields {
		cmd.Flags().String(field.Flag(), "", fmt.Sprintf("the `name` of the column to read as %q", field))
	}
	return cmd
}

func readLabelFile(path string, options labelfile.Options) (*labelfile.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return labelfile.Read(path, file, options)
}

type labelsResult struct {
	Saved        int `json:"saved"`
	Contradicted int `json:"contradicted,omitempty"`
	Defective    int `json:"defective"`
	// Unmatched counts the saved labels that fit no part so far, and UnmatchedRows has the first of them.
	Unmatched     int                        `json:"unmatched"`
	UnmatchedRows []unmatchedRow             `json:"unmatched_rows,omitempty"`
	Columns       map[labelfile.Field]string `json:"columns"`
	Refused       []refusedRow               `json:"refused,omitempty"`
}

type unmatchedRow struct {
	Row  int    `json:"row"`
	Part string `json:"part"`
}

type refusedRow struct {
	Row int    `json:"row"`
	Why string `json:"why"`
}

func (r labelsResult) write(w io.Writer) {
	var columns []string
	for _, field := range labelfile.Fields {
		if name, ok := r.Columns[field]; ok {
			columns = append(columns, fmt.Sprintf("%s from %q", field, name))
		}
	}
	fmt.Fprintf(w, "Columns: %s.\n", strings.Join(columns, ", "))
	fmt.Fprintf(w, "Labels saved: %d (%d defective, %d good).\n", r.Saved, r.Defective, r.Saved-r.Defective)
	fmt.Fprintf(w, "%d of them fit no part so far.\n", r.Unmatched)
	for _, row := range r.UnmatchedRows {
		fmt.Fprintf(w, "  line %d: %q\n", row.Row, row.Part)
	}
	if r.Contradicted > 0 {
		fmt.Fprintf(w, "%d of them contradict a part's first label, which stands. To replace it, give --correction.\n", r.Contradicted)
	}
}

func sendLabels(ctx context.Context, client *plantClient, path string, file *labelfile.File) (labelsResult, error) {
	result := labelsResult{Columns: file.Columns()}
	var rows []labelfile.Row
	send := func() error {
		batch := part.Batch{Partial: true}
		for _, row := range rows {
			batch.Labels = append(batch.Labels, row.Label)
		}
		var saved part.Saved
		if err := client.call(ctx, http.MethodPost, part.PathLabels, batch, &saved); err != nil {
			return locateRefusal(err, path, rows)
		}
		return result.add(rows, saved)
	}
	for row := range file.Rows() {
		rows = append(rows, row)
		if len(rows) < labelBatch {
			continue
		}
		if err := send(); err != nil {
			return result, err
		}
		rows = rows[:0]
	}
	if len(rows) > 0 {
		if err := send(); err != nil {
			return result, err
		}
	}
	slices.SortFunc(result.Refused, func(a, b refusedRow) int { return a.Row - b.Row })
	return result, nil
}

// add takes in an agent's answer to one batch.
func (r *labelsResult) add(rows []labelfile.Row, saved part.Saved) error {
	r.Saved += saved.Saved
	r.Contradicted += saved.Contradicted
	r.Unmatched += saved.Unmatched
	refusals := map[int]string{}
	for _, refusal := range saved.Refused {
		refusals[refusal.Label] = refusal.Why
	}
	for i, row := range rows {
		if why, refused := refusals[i+1]; refused {
			r.Refused = append(r.Refused, refusedRow{row.At, why})
			delete(refusals, i+1)
		} else if row.Defective {
			r.Defective++
		}
		if slices.Contains(saved.UnmatchedLabels, i+1) && len(r.UnmatchedRows) < part.MaxUnmatched {
			r.UnmatchedRows = append(r.UnmatchedRows, unmatchedRow{row.At, row.Part})
		}
	}
	if len(refusals) > 0 {
		return outcomeUnknown(errors.New("a site agent refused a label that it was not sent"))
	}
	return nil
}

// locateRefusal turns the number of a refused label into its line of the file.
func locateRefusal(err error, path string, batch []labelfile.Row) error {
	if refusal, ok := errors.AsType[*rpc.Error](err); ok {
		var n int
		label, cause, _ := strings.Cut(refusal.Message, ": ")
		if _, err := fmt.Sscanf(label, "label %d", &n); err == nil && n >= 1 && n <= len(batch) {
			return badInput(fmt.Errorf("%s:%d: %s", path, batch[n-1].At, cause))
		}
	}
	return err
}
