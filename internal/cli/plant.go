package cli

import (
	"context"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/plant/reference"
	"kestrel/internal/ui/words"
)

func (a *app) plantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plant",
		Short: "Work inside one plant, with or without HQ",
		Long: `These commands talk to a plant's own site agents, so they work while the plant is cut off.
They need the plant's configuration file, which lists its agents.`,
	}
	cmd.AddCommand(
		a.plantStatusCommand(),
		a.plantLogsCommand(),
		a.plantRollbackCommand(),
		a.plantPrepareCommand(),
		a.plantLabelsCommand(),
		a.plantMappingsCommand(),
		a.plantQueueCommand(),
		a.plantReferencesCommand(),
		a.plantWatchCommand(),
		a.plantAcceptCommand(),
		a.plantChallengeCommand(),
		a.plantTraceCommand(),
		a.plantFindCommand(),
		a.plantTuneCommand(),
		a.plantRecordsCommand(),
		a.plantExportCommand(),
		a.plantBackupCommand(),
		a.plantRestoreCommand(),
		a.plantReleaseCommand(),
		a.plantAllowStopCommand(),
		a.plantStartNodeCommand(),
		a.plantReplaceNodeCommand(),
	)
	return cmd
}

func (a *app) plantStatusCommand() *cobra.Command {
	var everyNode bool
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Show the plant as its site agent sees it",
		Example: "  kestrel plant status --config p01.yaml",
		Args:    arguments(0, 0),
		RunE: a.inPlant(func(ctx context.Context, client *plantClient, _ []string) error {
			status, err := client.status(ctx)
			if err != nil {
				return err
			}
			return a.show(status, func(p *page) { drawPlant(p, status, everyNode) })
		}),
	}
	cmd.Flags().BoolVar(&everyNode, "nodes", false, "list every node, not only those that need attention")
	return cmd
}

func drawPlant(p *page, s api.SiteStatus, everyNode bool) {
	if s.Isolated {
		p.line(alarm.of("%s, so it cannot tell how the lines are.", words.Isolated))
	}
	drawAlarms(p, s.Account)
	p.line(strong.of("Plant %s", s.Plant), plain.of("  epoch %d  seen by %s  ", s.Epoch, s.Agent), noted(words.Link(s)))
	p.line(append([]span{plain.of("Nodes: ")}, totals(words.TakeCensus(s.Nodes))...)...)
	for _, agent := range words.SilentAgents(s.Agents) {
		p.line(plain.of("%s/site/%d: ", s.Plant, agent.Number), noted(words.Agent(agent)))
	}
	if s.Fetch.Version != "" {
		p.line(noted(words.Fetch(s.Fetch)))
	}
	if len(s.Withdrawn) > 0 {
		p.line(plain.of("Rolled back: %s", words.Latest(s.Withdrawn, 8)))
	}
	drawHolds(p, s.Holds)
	p.gap()
	if everyNode {
		nodeTable(p, s.Nodes)
	} else {
		groupTable(p, "LINE", s.Nodes, lineOf, nil)
		troubleTable(p, s.Nodes, len(s.Nodes))
	}
	trackTable(p, s.Lines)
	drawScoring(p, s.Scoring)
	drawLocalDecisions(p, s)
}

func drawScoring(p *page, lines []api.Scoring) {
	var rows [][]span
	for _, line := range lines {
		rows = append(rows, []span{plain.of("%s", reference.TrackName(string(line.Line), line.Model)), plain.of("%s", words.Scoring(line))})
	}
	if len(rows) > 0 {
		p.section(rows, strong.of("Reference images"))
	}
}

func drawLocalDecisions(p *page, s api.SiteStatus) {
	const shown = 10
	var rows [][]span
	decisions := s.Decisions()
	for _, entry := range decisions[max(0, len(decisions)-shown):] {
		when, what := "time unknown", words.Order(entry.Order)
		if !entry.Time.IsZero() {
			when = localTime(entry.Time)
		}
		if entry.Reason != "" {
			what += ": " + entry.Reason
		}
		rows = append(rows, []span{faint.of("%s", when), plain.of("%s", entry.By), plain.of("%s", what)})
	}
	if len(rows) > 0 {
		p.section(rows, strong.of("Latest local decisions"))
	}
}
