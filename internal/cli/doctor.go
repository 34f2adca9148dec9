package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"kestrel/internal/cli/doctor"
)

func (a *app) doctorCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "doctor",
		Short: "Check a machine's or an operator's set-up, and say what to do",
		Long: `Checks the configuration, the disk, the ports, the certificate or token, the way to every machine that this one calls,
and the clock. It changes nothing, and works before the first start and while the service runs. Run it as the service's user.
It exits 1 if a check fails.`,
		Example: `  sudo -u kestrel kestrel doctor --config /etc/kestrel/node.yaml
  kestrel doctor --config operator.yaml`,
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			path, err := a.configFile()
			if err != nil {
				return err
			}
			report := doctor.Examine(cmd.Context(), path)
			if err := a.show(report, func(p *page) { drawReport(p, report) }); err != nil || !report.Failed() {
				return err
			}
			return errors.New("some checks failed")
		},
	}
}

func drawReport(p *page, report doctor.Report) {
	tones := map[doctor.Verdict]tone{doctor.OK: well, doctor.Warn: wary, doctor.Fail: alarm}
	for _, f := range report {
		p.line(tones[f.Verdict].of("%-6s", f.Verdict), plain.of("%-15s%s", f.Check, f.Detail))
		if f.Advice != "" {
			p.line(plain.of("%-21s", ""), strong.of("%s", f.Advice))
		}
	}
}
