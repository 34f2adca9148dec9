package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrel/internal/node"
	"kestrel/internal/pki"
)

func (a *app) nodeForgetScoresCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "forget-scores --config FILE",
		Short: "Accept the scores that a changed runner or driver gives on this node",
		Long: `A node marks its verdicts if a version scores its warm-up differently than at its first load there, and status shows scores_moved.
If the new scores are right, run this on the node's machine, and then restart the node. Send it a known bad part afterwards.`,
		Example: "  sudo kestrel node forget-scores --config /etc/kestrel/node.yaml",
		Args:    arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			machine, _, err := a.machineConfig(pki.Node)
			if err != nil {
				return err
			}
			had, err := node.ForgetScores(machine.Identity)
			if err != nil {
				return exitWith(exitFailed, fmt.Errorf("%s keeps its scores: %w", machine.Name, err))
			}
			return a.show(map[string]any{"node": machine.Name, "forgotten": had}, func(p *page) {
				if had {
					p.line(plain.of("%s has forgotten its scores. Restart it, and it takes those of its next loads as right.", machine.Name))
				} else {
					p.line(plain.of("%s has no saved scores. If it still shows scores_moved, restart it.", machine.Name))
				}
			})
		},
	}
}
