package lab

import (
	"context"

	"kestrel/internal/config"
	"kestrel/internal/ui"
)

// Invitation returns a link that signs in to HQ's control room as the admin, with what a newcomer should expect of it.
func (l *Lab) Invitation(ctx context.Context) (string, error) {
	operator, err := config.LoadOperator(l.OperatorConfig())
	if err != nil {
		return "", err
	}
	link, err := ui.SignInLink(ctx, operator)
	return "Watch it in the control room:\n  " + link + "\n" + ui.LinkNote(l.CA()), err
}
