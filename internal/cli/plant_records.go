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
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/pki"
	"kestrel/internal/plant/export"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
	"kestrel/internal/ui/words"
)

const (
	// feedPause is how often a follower that has caught up asks again.
	feedPause = 500 * time.Millisecond
	// feedPatience is how long one agent may take over a page before the other is asked.
	feedPatience = 8 * time.Second
	// secondAgentPatience is the same for one that is asked only because the first may lack something.
	secondAgentPatience = 2 * time.Second
	// rewindAfter is how long a follower waits for a silent agent that may know its cursor, while the other does not.
	rewindAfter = time.Minute
)

func (a *app) plantRecordsCommand() *cobra.Command {
	var follow bool
	var after string
	cmd := &cobra.Command{
		Use:   "records",
		Short: "Print every verdict, for the plant's own systems",
		Long: `Prints a line of JSON for each verdict that the plant has stored, oldest first. Each has a cursor: give that of the last
line that you have dealt with as --after, and none is missed. One may come twice, with the same "record".`,
		Example: "  kestrel plant records --follow --after now\n  kestrel plant records --follow --after \"$(tail -1 seen.jsonl | jq -r .cursor)\" >> seen.jsonl",
		Args:    arguments(0, 0),
		RunE: a.inPlant(func(ctx context.Context, client *plantClient, _ []string) error {
			if _, err := part.ParseCursor(after); err != nil && after != part.CursorNow {
				return badInput(fmt.Errorf("--after: %w", err))
			}
			if err := client.checkToken(ctx); err != nil {
				return err
			}
			return a.printRecords(ctx, client, cmp.Or(after, part.Cursor{}.String()), follow)
		}),
	}
	cmd.Flags().BoolVar(&follow, "follow", false, "go on with new verdicts until interrupted, also while agents fail")
	cmd.Flags().StringVar(&after, "after", "", "begin after the line that had this `cursor`, or with \"now\", at the verdicts that are still to come")
	return cmd
}

func (a *app) printRecords(ctx context.Context, client *plantClient, cursor string, follow bool) error {
	var rewound, partial error
	answered := clock.Now()
	for failing := false; ctx.Err() == nil; {
		feed, err := client.feed(ctx, cursor, !follow || clock.Now()-answered > rewindAfter)
		switch {
		case err == nil:
			if feed.Rewound {
				a.notef("no site agent that answers has the cursor's place, so this begins again at the oldest record\n")
				rewound = outcomeUnknown(errors.New("records may have been repeated, and any that have expired since the cursor are missing"))
			}
			if feed.Partial && partial == nil {
				partial = whyPartial(feed)
				if follow {
					a.notef("%v\n", partial)
				}
			} else if !feed.Partial && !feed.More {
				partial = nil
			}
			if err := printFeed(a.stdout, cursor, feed); err != nil {
				return err
			}
			cursor, answered = feed.Cursor, clock.Now()
		case !follow || rpc.IsRefusal(err):
			return err
		case !failing && ctx.Err() == nil:
			a.notef("waiting for a site agent: %v\n", err)
		}
		failing = err != nil
		if !feed.More && !follow {
			return cmp.Or(rewound, partial)
		} else if !feed.More {
			clock.Sleep(ctx, feedPause)
		}
	}
	if follow {
		return rewound
	}
	return ctx.Err()
}

// printFeed gives only the last line the feed's own cursor, since that leads past all of them.
func printFeed(to io.Writer, before string, feed part.Feed) error {
	out := bufio.NewWriterSize(to, 64<<10)
	for i, record := range feed.Records {
		line := struct {
			part.FedRecord
			Cursor string `json:"cursor"`
		}{record, cmp.Or(feed.Start, before)}
		if i == len(feed.Records)-1 {
			line.Cursor = feed.Cursor
		}
		text, err := json.Marshal(line)
		if err != nil {
			return err
		}
		whole := inert(string(text)) + "\n"
		if len(whole) > out.Available() { // so that a kill leaves no half of a line
			_ = out.Flush() // the last Flush repeats any error
		}
		_, _ = out.WriteString(whole)
	}
	return out.Flush()
}

// feed stays with one agent while it answers, since each change repeats some records. It prefers one that knows the cursor.
// If that has no more and may lack some, as on a full disk, it asks the other too. The result is partial if that was in vain.
func (c *plantClient) feed(ctx context.Context, cursor string, impatient bool) (part.Feed, error) {
	var rewound, drained part.Feed
	var failures []error
	patience, drainedAt := feedPatience, map[pki.Name]bool{}
	for _, agent := range slices.Clone(c.agents) {
		var feed part.Feed
		asking, cancel := context.WithTimeout(ctx, patience)
		sender, err := c.only(agent).callNamed(asking, http.MethodGet, part.PathRecords+"?"+url.Values{"after": {cursor}}.Encode(), nil, &feed)
		cancel()
		switch {
		case rpc.IsRefusal(err) && !drained.Partial:
			return part.Feed{}, err
		case err != nil:
			failures = append(failures, errors.New(err.Error())) // the status is left behind, since it would end a follower
		case feed.Rewound:
			rewound = feed
		case feed.Partial && !feed.More && len(feed.Records) == 0:
			feed.Damaged, drainedAt[sender] = feed.Damaged || drained.Damaged, true
			drained, cursor, patience = feed, feed.Cursor, secondAgentPatience
		default:
			c.putFirst(agent)
			feed.More, feed.Partial = feed.More || feed.Partial, false
			return feed, nil
		}
	}
	if drained.Partial {
		drained.Partial = failures != nil || rewound.Rewound || len(drainedAt) < pki.MaxAgents || drained.Damaged
		return drained, nil
	}
	if rewound.Rewound && (impatient || failures == nil) {
		return rewound, nil
	}
	return part.Feed{}, outcomeUnknown(errors.Join(failures...))
}

func (a *app) plantExportCommand() *cobra.Command {
	var from, to string
	cmd := &cobra.Command{
		Use:   "export FILE",
		Short: "Save the plant's verdicts as a Parquet file",
		Long: `Writes a row for each verdict of every version, for tools such as DuckDB, pandas or Power BI. FILE appears only once it is
whole. If records may be missing, it names the gaps on standard error and in the file, and exits with status 3.`,
		Example: "  kestrel plant export 2026-03-02.parquet --from 2026-03-02 --to 2026-03-02",
		Args:    arguments(1, 1),
		RunE: a.inPlant(func(ctx context.Context, client *plantClient, args []string) (err error) {
			q := part.Query{Every: true}
			if q.From, q.To, err = part.ParseRange("--from", from, "--to", to); err != nil {
				return badInput(err)
			}
			return a.export(ctx, client, q, args[0])
		}),
	}
	cmd.Flags().StringVar(&from, "from", "", "only parts judged at or after this time, such as \"2026-03-02 06:00\" (local) or 2026-03-02T05:00:00Z")
	cmd.Flags().StringVar(&to, "to", "", "only parts judged up to the end of this day, minute or second")
	return cmd
}

func (a *app) export(ctx context.Context, client *plantClient, q part.Query, path string) error {
	var rows *export.Writer
	var trace *part.Trace
	size, err := saveNewFile(path, func(file *os.File) (err error) {
		if trace, err = client.trace(ctx, q); err != nil {
			return err
		}
		defer trace.Close()
		rows = export.NewWriter(file)
		if err := trace.Each(rows.Write); errors.Is(err, part.ErrCutShort) {
			return outcomeUnknown(fmt.Errorf("nothing was saved: %w", err))
		} else if err != nil {
			return err
		}
		return rows.Close(trace.Gaps)
	})
	if err != nil {
		return err
	}
	err = a.showLine(map[string]any{"file": path, "size": size, "rows": rows.Rows, "gaps": append([]part.Gap{}, trace.Gaps...)}, "saved %s to %s (%s)", prose.Count(rows.Rows, "verdict"), path, words.Size(size))
	a.noteTraceGaps(trace)
	if err == nil && len(trace.Gaps) > 0 {
		return outcomeUnknown(errors.New("the file may lack verdicts in these gaps"))
	}
	return err
}

func whyPartial(feed part.Feed) error {
	if feed.Damaged {
		return outcomeUnknown(errors.New("a site agent's records are damaged: those that it can repair will come after this cursor"))
	}
	return outcomeUnknown(errors.New("only one site agent gives records after this cursor: any that only the other has will come once it is back"))
}
