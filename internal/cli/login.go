package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
	"kestrel/internal/platform/durable"
)

func (a *app) loginCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "login",
		Short: "Sign on through the company's identity provider",
		Long: `Prints a link to open in any browser, and waits until you have signed on there. For 12 hours, commands whose
configuration has no token then run under your own name, with the role of your groups.`,
		Example: "  kestrel login",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			operator, path, err := a.sessionFile()
			if err != nil {
				return err
			}
			hq, err := hqclient.NewClient(operator)
			if err != nil {
				return badInput(err)
			}
			defer hq.Close()
			session, err := hq.SignOn(cmd.Context(), func(d api.DeviceSignOn) {
				a.notef("Open %s\nand confirm the code %s\n", oneLine(d.Link), oneLine(d.Code))
			})
			if err != nil {
				return err
			}
			if err := durable.WriteFile(path, []byte(session.Token)); err != nil {
				return err
			}
			session.Token = ""
			return a.showLine(session, "Signed on as %s, with the role %s, until %s", session.Name, session.Role, localTime(session.Expires))
		},
	}
}

func (a *app) logoutCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "logout",
		Short: "End the sign-on, and forget it on this machine",
		Args:  arguments(0, 0),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, path, err := a.sessionFile()
			if err != nil {
				return err
			}
			if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			signOut := a.atHQ(func(ctx context.Context, hq *hqclient.Client, _ []string) error { return hq.SignOut(ctx) })
			if err := signOut(cmd, args); err != nil {
				return errors.Join(fmt.Errorf("HQ has not ended the sign-on, so a copy of it works until it expires: %w", err), os.RemoveAll(path))
			}
			return os.RemoveAll(path)
		},
	}
}

// sessionFile returns the configuration, which must have no token, and where its sign-on is kept.
func (a *app) sessionFile() (config.Operator, string, error) {
	operator, err := a.operatorFile()
	if err != nil {
		return operator, "", err
	}
	if operator.Token != "" {
		return operator, "", badInput(errors.New("the configuration has a token, which commands use in place of a sign-on: take it out, or use a copy without it"))
	}
	path, err := sessionPath(operator)
	return operator, path, err
}

// sessionPath names a file for each cluster.
func sessionPath(operator config.Operator) (string, error) {
	ca, err := os.ReadFile(operator.CA)
	if err != nil {
		return "", badInput(err)
	}
	dir, err := os.UserCacheDir()
	return filepath.Join(dir, "kestrel", "sign-on", fmt.Sprintf("%.8x", sha256.Sum256(ca))), err
}

// savedSession returns the token that the last login left.
func savedSession(operator config.Operator) (string, error) {
	path, err := sessionPath(operator)
	if err != nil {
		return "", err
	}
	token, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", badInput(errors.New("the configuration has no token: add one, or run kestrel login"))
	}
	return string(token), err
}
