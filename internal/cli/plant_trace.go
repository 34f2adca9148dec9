package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

func (a *app) plantTraceCommand() *cobra.Command {
	var q part.Query
	var from, to string
	cmd := &cobra.Command{
		Use:   "trace VERSION",
		Short: "List the parts that a version passed in this plant",
		Long: `Prints CSV with a row for each pass verdict of the version: part, time (UTC), line, node and the other version's
second opinion. If records may be missing, it names the gaps on standard error and exits with status 3.`,
		Example: "  kestrel plant trace v2 --suspect > reinspect.csv\n  kestrel plant trace v2 --from \"2026-03-02 06:00\" --to \"2026-03-02 14:00\"",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var faults [2]error
			q.Version, faults[0] = plan.ParseVersion(args[0])
			q.From, q.To, faults[1] = part.ParseRange("--from", from, "--to", to)
			if err := errors.Join(faults[:]...); err != nil {
				return badInput(err)
			}
			return a.trace(cmd.Context(), q)
		},
	}
	cmd.Flags().BoolVar(&q.Suspect, "suspect", false, "leave out parts that the other version passed too")
	cmd.Flags().StringVar(&q.Part, "part", "", "only the part with this id")
	cmd.Flags().StringVar(&from, "from", "", "only parts judged at or after this time, such as \"2026-03-02 06:00\" (local) or 2026-03-02T05:00:00Z")
	cmd.Flags().StringVar(&to, "to", "", "only parts judged up to the end of this day, minute or second")
	return cmd
}

func (a *app) trace(ctx context.Context, q part.Query) error {
	client, err := a.plant()
	if err != nil {
		return err
	}
	trace, err := client.trace(ctx, q)
	if err != nil {
		return err
	}
	defer trace.Close()
	out := bufio.NewWriterSize(a.stdout, 64<<10)
	if a.wantsJSON() {
		err = writeTraceJSON(out, trace)
	} else {
		table := part.NewTraceCSV(out)
		err = cmp.Or(trace.Each(table.Write), table.Flush())
	}
	if err := out.Flush(); err != nil {
		return err
	}
	for _, gap := range trace.Gaps {
		a.notef("gap: %s\n", gap)
	}
	if err == nil && len(trace.Gaps) > 0 {
		err = fmt.Errorf("the trace may lack parts that %s passed in these gaps", q.Version)
	}
	return outcomeUnknown(err)
}

func (c *plantClient) trace(ctx context.Context, q part.Query) (*part.Trace, error) {
	body, err := json.Marshal(q)
	if err != nil {
		return nil, err
	}
	trace, err := part.OpenTrace(ctx, q, c.agents, func(ctx context.Context, agent string) (io.ReadCloser, error) {
		one := *c
		one.agents = []string{agent}
		resp, err := one.do(ctx, http.MethodPost, part.PathTrace, body)
		if err != nil {
			return nil, err
		}
		return resp.Body, nil
	})
	if errors.Is(err, part.ErrCutShort) {
		err = outcomeUnknown(err)
	}
	return trace, err
}

// writeTraceJSON streams {"parts": [...], "gaps": [...]}. A trace that is cut short leaves it unfinished.
func writeTraceJSON(out io.Writer, trace *part.Trace) error {
	type row struct {
		Part   string       `json:"part"`
		Time   time.Time    `json:"time"`
		Line   fleet.LineID `json:"line"`
		Node   fleet.NodeID `json:"node"`
		Second string       `json:"second_opinion"`
	}
	write := func(before string, v any) error {
		text, err := json.Marshal(v)
		if err == nil {
			_, err = io.WriteString(out, before+inert(string(text)))
		}
		return err
	}
	fmt.Fprint(out, `{"parts":[`)
	separator := "\n"
	err := trace.Each(func(node fleet.NodeID, r *part.Record) error {
		defer func() { separator = ",\n" }()
		return write(separator, row{r.ID, r.Time.UTC(), node.Line(), node, r.SecondOpinion()})
	})
	if err == nil {
		err = write("\n],\"gaps\":", append([]part.Gap{}, trace.Gaps...))
	}
	if err == nil {
		_, err = fmt.Fprintln(out, "}")
	}
	return err
}
