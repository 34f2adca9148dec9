package cli

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/plant/part"
)

func (a *app) plantQueueCommand() *cobra.Command {
	var q part.QueueQuery
	cmd := &cobra.Command{
		Use:   "queue",
		Short: "List the parts whose labels the gate needs most",
		Long: `Prints CSV with the parts to inspect, the most useful first. It shows no verdict, which would sway the inspector.
Fill in the column "result" and send the file with 'kestrel plant labels'. Give a second look to another inspector
than the one who first labelled the part, among other parts and without the column "second_look": it is asked for
only where the first label was "defective".`,
		Example: "  kestrel plant queue --limit 50 > inspect.csv",
		Args:    arguments(0, 0),
	}
	cmd.Flags().StringVar(&q.Line, "line", "", "only this production line")
	cmd.Flags().IntVar(&q.Limit, "limit", part.DefaultQueue, fmt.Sprintf("the most parts to list, up to %d", part.MaxQueue))
	cmd.RunE = a.inPlant(func(ctx context.Context, client *plantClient, _ []string) error {
		agent, err := client.soundAgent(ctx)
		if err != nil {
			return err
		}
		var queue part.Queue
		query := url.Values{"line": {q.Line}, "limit": {strconv.Itoa(q.Limit)}}
		if err := agent.call(ctx, http.MethodGet, part.PathQueue+"?"+query.Encode(), nil, &queue); err != nil {
			return err
		}
		return a.print(queue, func(w io.Writer) { writeQueue(w, queue) })
	})
	return cmd
}

func writeQueue(w io.Writer, queue part.Queue) {
	rows := [][]string{{"part", "line", "judged", "second_look", "result", "class"}}
	for _, p := range queue.Parts {
		second := "no"
		if p.SecondLook {
			second = "yes"
		}
		rows = append(rows, []string{part.IDCell(p.Part), p.Line, p.Judged.UTC().Format(time.RFC3339Nano), second, "", ""})
	}
	_ = csv.NewWriter(w).WriteAll(rows) // print reports a failed write
}
