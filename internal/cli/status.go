package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/ui/words"
)

func (a *app) statusCommand() *cobra.Command {
	var watch bool
	cmd := &cobra.Command{
		Use:   "status [SCOPE]",
		Short: "Show what runs where, and what needs attention",
		Long: `Shows rollouts with whatever blocks them, a row for each plant, and the nodes that need attention.
A plant as the scope shows its lines, and a line its nodes. A node without a fresh report counts only as unknown.`,
		Example: `  kestrel status
  kestrel status p01/l03
  kestrel status product=knuckle
  kestrel status --watch`,
		Args: arguments(0, 1),
	}
	cmd.Flags().BoolVarP(&watch, "watch", "w", false, "keep the view live; when not on a terminal, print each change")
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
		scope, err := optionalScope(args, fleet.ParseSelector)
		if err != nil {
			return err
		}
		if watch {
			return a.watchStatus(ctx, hq, scope)
		}
		ask := hq.Status
		if scope == fleet.Everything && !a.wantsJSON() {
			ask = hq.BriefStatus
		}
		status, err := ask(ctx, scope)
		if err != nil {
			return err
		}
		return a.show(status, func(p *page) { statusViewer{scope: scope, width: screenOf(a.stdout).width}.draw(p, status) })
	})
	return cmd
}

// watchStatus runs until it is interrupted, which is its normal end.
func (a *app) watchStatus(ctx context.Context, hq *hqclient.Client, scope fleet.Scope) error {
	if a.wantsJSON() {
		return a.streamStatus(ctx, hq, scope)
	}
	view := statusViewer{scope: scope, window: func() screen { return screenOf(a.stdout) }}
	last, err := follow(a.stdout, hq.WatchStatus(ctx, scope), view, func(api.Status) bool { return false })
	if !errors.Is(err, errInterrupted) {
		return err
	}
	if last == nil || errors.Is(err, hqclient.ErrUnavailable) || !screenOf(a.stdout).terminal {
		return nil
	}
	return a.show(last, func(p *page) { view.draw(p, *last) })
}

// streamStatus prints a line of JSON whenever anything but the ages has changed.
func (a *app) streamStatus(ctx context.Context, hq *hqclient.Client, scope fleet.Scope) error {
	var printed []string
	for status, err := range hq.WatchStatus(ctx, scope) {
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // an interrupt is the normal end
		case errors.Is(err, hqclient.ErrUnavailable):
			a.notef("%v\n", err)
		case err != nil:
			return err
		default:
			if now := essence(status); !slices.Equal(now, printed) {
				if printed = now; a.print(status, nil) != nil {
					return errors.New("cannot write the output")
				}
			}
		}
	}
	return nil
}

func essence(s api.Status) []string {
	lines := []string{fmt.Sprint(s.Epoch, s.Stale)}
	for _, r := range s.Rollouts {
		lines = append(lines, words.Gist(rolloutFact(r).text))
	}
	for _, line := range s.Lines {
		lines = append(lines, string(line.State))
	}
	for _, n := range s.Nodes {
		lines = append(lines, strings.Join([]string{string(n.State), fmt.Sprint(n.Versions()), words.Gist(n.Reason)}, " "))
	}
	return lines
}
