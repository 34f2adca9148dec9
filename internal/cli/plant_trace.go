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
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/prose"
)

func (a *app) plantTraceCommand() *cobra.Command {
	var q part.Query
	var from, to, variant, node string
	var scores, variants bool
	cmd := &cobra.Command{
		Use:   "trace VERSION",
		Short: "List the parts that a version passed in this plant",
		Long: `Prints CSV with a row for each pass verdict of the version: part, time (UTC), line, node and the other version's
second opinion. If records may be missing, it names the gaps on standard error and exits with status 3.`,
		Example: "  kestrel plant trace v2 --suspect > reinspect.csv\n  kestrel plant trace v2 --from \"2026-03-02 06:00\" --to \"2026-03-02 14:00\"",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var faults [3]error
			if q.Variant = plan.VariantName(variant); cmd.Flags().Changed("variant") {
				faults[2] = fleet.CheckName(variant)
			}
			q.Version, faults[0] = plan.ParseVersion(args[0])
			q.From, q.To, faults[1] = part.ParseRange("--from", from, "--to", to)
			if err := errors.Join(faults[:]...); err != nil {
				return badInput(err)
			}
			newTable := part.NewTraceCSV
			switch {
			case variants:
				newTable = part.NewFullTraceCSV
			case scores:
				newTable = part.NewScoredTraceCSV
			}
			return a.trace(cmd.Context(), q, node, newTable)
		},
	}
	cmd.Flags().BoolVar(&q.Suspect, "suspect", false, "leave out parts that the other version passed too, unless that one is withdrawn")
	cmd.Flags().BoolVar(&scores, "scores", false, "add a column with each verdict's score, which JSON always has")
	cmd.Flags().BoolVar(&variants, "variants", false, "add columns with each verdict's score, variant and runner, which JSON always has")
	cmd.Flags().StringVar(&variant, "variant", "", "only the parts that this variant of the version passed")
	cmd.Flags().StringVar(&node, "node", "", "only the parts that this node passed, such as l01/n2")
	cmd.Flags().StringVar(&q.Part, "part", "", "only the part with this id")
	cmd.Flags().StringVar(&from, "from", "", "only parts judged at or after this time, such as \"2026-03-02 06:00\" (local) or 2026-03-02T05:00:00Z")
	cmd.Flags().StringVar(&to, "to", "", "only parts judged up to the end of this day, minute or second")
	return cmd
}

func (a *app) plantReleaseCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "release-records VERSION",
		Short: "Stop holding the passes of a rolled-back version, once its recall is over",
		Long: `The records of what a rolled-back version passed are held for 90 days beyond the plant's retention. This ends
that for one version, and deletes those that are already beyond it. It cannot be undone, so save the trace first.`,
		Args: arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			version, err := plan.ParseVersion(args[0])
			if err != nil {
				return badInput(err)
			}
			return a.releaseRecords(cmd.Context(), version)
		},
	}
}

func (a *app) releaseRecords(ctx context.Context, version plan.Version) error {
	client, err := a.plant()
	if err != nil {
		return err
	}
	if err := client.checkToken(ctx); err != nil {
		return err
	}
	release := part.Release{Version: version}
	if err := client.call(ctx, http.MethodPost, part.PathRelease, release, &struct{}{}); err != nil {
		return err
	}
	return a.showLine(release, "The passes of %s now expire like any other records.", version)
}

func (a *app) trace(ctx context.Context, q part.Query, node string, newTable func(io.Writer) *part.TraceCSV) error {
	client, err := a.plant()
	if err != nil {
		return err
	}
	if node != "" {
		if node, err = client.qualify(ctx, node, "PLANT/LINE/NODE"); err != nil {
			return err
		}
		q.Node = fleet.NodeID(node)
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
		err = newTable(out).WriteTrace(ctx, trace)
	}
	if err := out.Flush(); err != nil {
		return err
	}
	a.noteTraceGaps(trace)
	if unknown := checkJudges(q, trace.Judges); err == nil && unknown != nil {
		return badInput(unknown)
	}
	if err == nil && len(trace.Gaps) > 0 {
		err = fmt.Errorf("the trace may lack parts that %s passed in these gaps", q.Version)
	}
	return outcomeUnknown(err)
}

// checkJudges keeps a mistyped variant or node from passing for one that has passed no part.
func checkJudges(q part.Query, judges map[part.Judge]bool) error {
	var variants, nodes []string
	for by := range judges {
		variants, nodes = append(variants, cmp.Or(string(by.Variant), "none")), append(nodes, string(by.Node))
	}
	for _, c := range []struct {
		kind, asked string
		found       []string
	}{{"variant", string(q.Variant), variants}, {"node", string(q.Node), nodes}} {
		if c.asked != "" && len(c.found) > 0 && !slices.Contains(c.found, c.asked) {
			return fmt.Errorf("none of these passes of %s is by the %s %s: they have the %[2]ss %[4]s",
				q.Version, c.kind, c.asked, prose.Some(slices.Compact(slices.Sorted(slices.Values(c.found)))))
		}
	}
	return nil
}

func (a *app) noteTraceGaps(trace *part.Trace) {
	if trace.Widened > 0 {
		a.notef("listed %s with a time outside the range, because a node's clock was wrong or could not be checked\n", prose.Count(trace.Widened, "verdict"))
	}
	for _, gap := range trace.Gaps {
		a.notef("gap: %s\n", gap)
	}
}

func (c *plantClient) trace(ctx context.Context, q part.Query) (*part.Trace, error) {
	body, err := json.Marshal(q)
	if err != nil {
		return nil, err
	}
	if err := c.checkToken(ctx); err != nil {
		return nil, err
	}
	trace, err := part.OpenTrace(ctx, q, c.agents, func(ctx context.Context, agent string) (io.ReadCloser, error) {
		return c.open(ctx, agent, http.MethodPost, part.PathTrace, body)
	})
	if errors.Is(err, part.ErrCutShort) {
		err = outcomeUnknown(err)
	}
	return trace, err
}

// open returns the body of one agent's answer.
func (c *plantClient) open(ctx context.Context, agent, method, path string, body []byte) (io.ReadCloser, error) {
	resp, err := c.only(agent).do(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// writeTraceJSON streams {"parts": [...], "vouched": [...], "gaps": [...]}. A trace that is cut short leaves it unfinished.
func writeTraceJSON(out io.Writer, trace *part.Trace) error {
	type row struct {
		Part    string           `json:"part"`
		Time    time.Time        `json:"time"`
		Line    fleet.LineID     `json:"line"`
		Node    fleet.NodeID     `json:"node"`
		Model   fleet.ModelName  `json:"model,omitempty"`
		Second  string           `json:"second_opinion"`
		Score   json.Number      `json:"score,omitempty"`
		Variant plan.VariantName `json:"variant,omitempty"`
		Runner  string           `json:"runner,omitempty"`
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
		return write(separator, row{r.ID, r.Time.UTC(), node.Line(), node, r.Model, r.SecondOpinion(), json.Number(r.ScoreText()), r.Variant, r.Runner})
	})
	if err == nil {
		err = cmp.Or(write("\n],\"vouched\":", trace.Vouched), write(",\n\"gaps\":", append([]part.Gap{}, trace.Gaps...)))
	}
	if err == nil {
		_, err = fmt.Fprintln(out, "}")
	}
	return err
}
