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
	"sync"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/fleet"
	"kestrel/internal/part"
	"kestrel/internal/plan"
)

// traceGrace is how long a trace with gaps waits for another agent that may have fewer.
const traceGrace = 5 * time.Second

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
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	trace, err := openTrace(ctx, &wg, client, q)
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(a.stdout, 64<<10)
	if a.wantsJSON() {
		err = writeTraceJSON(out, trace, q)
	} else {
		table := part.NewTraceCSV(out)
		err = cmp.Or(trace.Each(q, table.Write), table.Flush())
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

// openTrace asks every agent, since each has a ledger of its own, and returns the trace with the fewest gaps.
// The answers stay open until ctx ends.
func openTrace(ctx context.Context, wg *sync.WaitGroup, client *plantClient, q part.Query) (*part.TraceReader, error) {
	body, err := json.Marshal(q)
	if err != nil {
		return nil, err
	}
	type answer struct {
		trace *part.TraceReader
		err   error
	}
	answers := make(chan answer, len(client.agents))
	for _, agent := range client.agents {
		one := *client
		one.agents = []string{agent}
		wg.Go(func() {
			resp, err := one.do(ctx, http.MethodPost, part.PathTrace, body)
			if err != nil {
				answers <- answer{err: err}
				return
			}
			defer resp.Body.Close()
			trace, err := part.OpenTrace(resp.Body)
			answers <- answer{trace, outcomeUnknown(err)}
			<-ctx.Done()
		})
	}
	var best *part.TraceReader
	var grace <-chan time.Time
	for range client.agents {
		select {
		case <-grace:
			return best, nil
		case got := <-answers:
			if got.err != nil {
				err = cmp.Or(err, got.err)
			} else if len(got.trace.Gaps) == 0 {
				return got.trace, nil
			} else if best == nil || len(got.trace.Gaps) < len(best.Gaps) {
				best, grace = got.trace, time.After(traceGrace)
			}
		}
	}
	if best == nil {
		return nil, err
	}
	return best, nil
}

// writeTraceJSON streams {"parts": [...], "gaps": [...]}. A trace that is cut short leaves it unfinished.
func writeTraceJSON(out io.Writer, trace *part.TraceReader, q part.Query) error {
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
	err := trace.Each(q, func(node fleet.NodeID, r *part.Record) error {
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
