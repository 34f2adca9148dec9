package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
)

func (a *app) plantQueueCommand() *cobra.Command {
	var q part.QueueQuery
	cmd := &cobra.Command{
		Use:   "queue",
		Short: "List the parts whose labels the gate needs most",
		Long: `Prints CSV with the parts to inspect, the most useful first. It shows no verdict, which would sway the inspector.
Fill in the column "result" and send the file with 'kestrel plant labels'. Give a second look to another inspector
than the one who first labelled the part. Second looks mix parts that were labelled defective with parts that were
labelled good, so that the inspector cannot know the first label.
It exits with status 3 if a site agent that does not answer may have more.`,
		Example: "  kestrel plant queue --limit 50 > inspect.csv",
		Args:    arguments(0, 0),
	}
	cmd.Flags().StringVar(&q.Line, "line", "", "only this production line")
	cmd.Flags().StringVar(&q.Model, "model", "", "only the parts that the model of this `name` needs")
	cmd.Flags().IntVar(&q.Limit, "limit", part.DefaultQueue, fmt.Sprintf("the most parts to list, up to %d", part.MaxQueue))
	cmd.RunE = a.inPlant(func(ctx context.Context, client *plantClient, _ []string) error {
		agent, err := client.soundAgent(ctx)
		if err != nil {
			return err
		}
		var queue part.Queue
		query := url.Values{"line": {q.Line}, "model": {q.Model}, "limit": {strconv.Itoa(q.Limit)}}
		path := part.PathQueue + "?" + query.Encode()
		if err := agent.call(ctx, http.MethodGet, path, nil, &queue); err != nil {
			return err
		}
		if queue.Partial {
			queue = client.completeQueue(ctx, path, queue)
			queue.Parts = queue.Parts[:min(len(queue.Parts), q.Limit)]
		}
		if err := a.print(queue, func(w io.Writer) { writeQueue(w, queue) }); err != nil || !queue.Partial {
			return err
		}
		return outcomeUnknown(errors.New("more parts may wait: one site agent gave no queue, and the other does not hear every node"))
	})
	return cmd
}

// completeQueue mixes the queues of all agents, if all give theirs. It takes none for the whole, since an agent may not know of the split yet.
func (c *plantClient) completeQueue(ctx context.Context, path string, first part.Queue) part.Queue {
	ctx, cancel := context.WithTimeout(ctx, isolatedHedge)
	defer cancel()
	queues, senders := make([]part.Queue, len(c.agents)), make([]pki.Name, len(c.agents))
	var calls sync.WaitGroup
	for i, agent := range c.agents {
		calls.Go(func() { senders[i], _ = c.only(agent).callNamed(ctx, http.MethodGet, path, nil, &queues[i]) }) // a failure leaves no Parts
	}
	calls.Wait()
	gave := map[pki.Name]bool{}
	for i, q := range queues {
		if q.Parts != nil {
			gave[senders[i]] = true
		}
	}
	if len(gave) < pki.MaxAgents {
		return first
	}
	return mixQueues(queues)
}

// mixQueues takes the queues' parts in turn, and each once, although each agent dates a part by the view that reached it first.
func mixQueues(queues []part.Queue) part.Queue {
	mixed, listed := []part.Queued{}, map[part.Queued][]time.Time{}
	for place := range part.MaxQueue {
		for _, q := range queues {
			if place >= len(q.Parts) {
				continue
			}
			next := q.Parts[place]
			undated := part.Queued{Part: next.Part, Line: next.Line, Model: next.Model, SecondLook: next.SecondLook}
			if !slices.ContainsFunc(listed[undated], func(judged time.Time) bool { return judged.Sub(next.Judged).Abs() < part.Rest }) {
				mixed, listed[undated] = append(mixed, next), append(listed[undated], next.Judged)
			}
		}
	}
	return part.Queue{Parts: mixed}
}

func writeQueue(w io.Writer, queue part.Queue) {
	rows := [][]string{{"part", "line", "model", "judged", "second_look", "result", "class"}}
	for _, p := range queue.Parts {
		second := "no"
		if p.SecondLook {
			second = "yes"
		}
		rows = append(rows, []string{part.IDCell(p.Part), p.Line, p.Model, p.Judged.UTC().Format(time.RFC3339Nano), second, "", ""})
	}
	if !slices.ContainsFunc(queue.Parts, func(p part.Queued) bool { return p.Model != "" }) {
		dropColumn(rows, 2)
	}
	_ = csv.NewWriter(w).WriteAll(rows) // print reports a failed write
}

func dropColumn[T any](rows [][]T, column int) {
	for i := range rows {
		rows[i] = slices.Delete(rows[i], column, column+1)
	}
}
