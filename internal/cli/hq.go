package cli

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/platform/prose"
)

func (a *app) hqReplicasCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "replicas",
		Short: "Ask each replica how it stands",
		Args:  arguments(0, 0),
		RunE: a.atHQ(func(ctx context.Context, client *hqclient.Client, _ []string) error {
			replicas := client.Replicas(ctx)
			return a.show(replicas, func(p *page) {
				rows := [][]span{header("REPLICA", "STATE", "EPOCH", "BUILD", "LEVEL", "")}
				for _, r := range replicas {
					note := cmp.Or(r.Trouble, leftToCopy(r))
					epoch := plain.of("%d", r.Epoch)
					if r.Epoch == 0 && r.Trouble != "" {
						epoch = faint.of("-")
					}
					level := plain.of("%d", r.Level)
					if r.Build == "" {
						level = faint.of("-")
					}
					rows = append(rows, []span{plain.of("hq/%d", r.Number), replicaState(r), epoch, plain.of("%s", r.Build), level, plain.of("%s", note)})
				}
				p.table("", rows)
			})
		}),
	}
}

func replicaState(r api.Replica) span {
	switch {
	case r.Booting:
		return wary.of("booting")
	case r.Closed:
		return wary.of("closed")
	case r.Leader == r.Number:
		return well.of("leader")
	case r.Leader != 0:
		return well.of("follower")
	}
	return alarm.of("unavailable")
}

func (a *app) hqRotateKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rotate-key --reason TEXT",
		Short:   "Sign plans with a new key",
		Long:    "Each machine takes the new key from the next plan that it gets, and from then on refuses all earlier keys.",
		Example: `  kestrel hq rotate-key --reason "yearly rotation"`,
		Args:    arguments(0, 0),
	}
	options := changeFlags(cmd, true)
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, _ []string) error {
		return a.showChange(hq.RotatePlanKey(ctx, options()))
	})
	return cmd
}

func (a *app) hqRaiseLevelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "raise-level --reason TEXT",
		Short:   "End an upgrade, and give up going back",
		Long:    "Every replica must run this release. Plants whose machines all do then get only the changed sections of their plans. HQ cannot go back afterwards.",
		Example: `  kestrel hq raise-level --reason "release 6 has run for two weeks"`,
		Args:    arguments(0, 0),
	}
	options := changeFlags(cmd, true)
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, _ []string) error {
		return a.showChange(hq.RaiseLevel(ctx, options()))
	})
	return cmd
}

func leftToCopy(r api.Replica) string {
	var left []string
	if len(r.Lacks) > 0 {
		left = append(left, prose.List(r.Lacks, shownBlockers))
	}
	if r.LacksArchive > 0 {
		left = append(left, prose.Count(r.LacksArchive, "part")+" of the archive")
	}
	if len(left) == 0 {
		return ""
	}
	return "has yet to copy " + strings.Join(left, ", and ")
}
